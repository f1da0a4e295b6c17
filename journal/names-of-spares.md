# A spare is known by its name and its address

A machine holds a side, and stands on the roll, as `NAME@ADDRESS`, with its own address on the management network.
Its note of service has that name, so it keeps its side if the address changes. `status` and `history` show only the given name, and a spool that waits shows all of it.

## The problem

Two hosts with one short name [answered for each other](breaking-the-data-path.md#two-spares-with-one-name), and the spool repeated 903 committed messages. The idle one also took the record's holder for itself, and the fleet listed one of the two.

## The options

| option | outcome |
| --- | --- |
| Refuse the second machine of a name. | Rejected. Only the arbiter could know, and it can be wiped. The pair's own machines become spares unasked. |
| A number that each disk draws. | Rejected. A machine whose disk was wiped would be waited for until an operator came, and a pair whose two holders were both wiped would never start. A cloned image would share the number. |
| **The machine's own address.** | Chosen. Two living machines cannot share it, it outlasts a disk, and it tells the operator which machine is meant. |

A machine that is installed anew under the same name and address is the same machine with an empty disk, as a side's own machine always was.

## An upgrade

A holder of 2.0.1 has no name in its note. It goes on under the bare name until it loses that side, and no idle machine answers for a bare name. So if a damaged spool later waits for that name, an operator must give it up.

**Tests.** `tests/operations/test_namesakes.py`.
