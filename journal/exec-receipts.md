# `hitless exec` finishes a message only on a receipt

A read is finished only by the program's word: a rest, an answer or a call, as the operator has declared, or else the protocol's own answer. Reads without a receipt go into the application's table, in the commit that consumes them. All guessing from counts of writes, turns, sleeping threads and memory is deleted.

## The problem, and how we knew

Three designs had refined a guess of which reads a program has finished. In 66 cells of `test_shapes.py`, 621 messages were unfinished. The list missed 298 of them, and 1,110 of its 1,433 entries were done.

No guess can do better. One program has finished a message and another holds it, and both make the same calls. To give it again repeats it in the first, and to forget it loses it in the second.

## The options

| option | result |
| --- | --- |
| The guess | Nine programs that hold requests, with three ends each: 727 unanswered, 5,578 listed, one association ended. Kamailio killed: 91 of 601 unanswered, 599 listed. |
| Receipts | The same programs: none unanswered, listed or repeated. Kamailio: none. |
| Replay with suppressed output | Not built. It needs a deterministic program. |
| Images of the process | Not built. They survive neither a crash nor an upgrade. |

The price is paid by a program with an unknown protocol and no contract. All of its retained reads are in doubt at each end, and its planned restart takes all of `--finish-within`.

## Choices within the design

- **An effect rewrites each open entry once.** The first design kept one number, the last read that an effect had followed. But an inherited request that the successor has yet to read lies below that number too, and a sidecar of 2.0.1 would drop the number. A flag in the entry has neither problem.
- **A forward has an entry of its own,** put by the very commit that has its write. In a step that is split, a flag in the request's entry would be committed before the write, and the successor would then withhold a request that no server has.
- **The answer to a forward stays in the table** until its request is finished. Otherwise a death between its read and the relayed answer would repeat the request.
- **A forward that fits two open requests is not followed.** A successor might pair them the other way round, and relay the wrong answer.
- **With no contract, M3UA's data leaves the table at a rest.** Only a relay passes it on. An MSC would otherwise fill the table, and have 65,536 messages set aside at each restart.
- **An exit is no receipt,** since a signal's handler may exit amid a message. But with no contract an orderly exit sets nothing aside, or each run of a tool would raise an alarm. Its reads are in doubt among the copies.
- **A deposed program is killed, and `hitless exec` exits.** To start it again in place would need a new filter, fence and shared memory, and every other end of a program needs a supervisor already. The old rule lifted the ban on effects once the program rested, so a twin that had put a message on a timer stored it after its successor had.
- **A step may hold a send buffer of answers,** and no longer 256 KiB. That is what the gateway's reserve is sure to take. To hold 4 MiB regardless would let a send return that the gateway then refuses.
- **A crash undoes no step that has the receipt of an earlier read** which could not be given again. That read would be set aside though it is finished. The step is committed, and its own reads are then open.

## What we guessed wrong

- A restart first ignored reads older than `--drain-for`. With a short one it then handed over amid a request, without giving it `--finish-within`.
- When a program's sockets went with a killed process, and a helper of it lived for another millisecond, all open requests were taken as exposed, and were set aside. What is left of the program is now watched for 250 ms.
- A message that only keeps a link up was finished by a rest under every contract. A program that never rests then had its ASP Up set aside, and held its restart up. Under `answer` and `call` it needs no receipt, since the replay has what counts.
- When the table was full, every open read left it, since the deletions that would have made room were in the refused commit.
- When one worker of Kamailio was killed, 83 requests were set aside and not given again. Its first process had signalled the dead worker too, and a signal to a process that is not the program's was an effect.

## What was run

All ran on four or eight cores of a busy machine.

| run | result |
| --- | --- |
| The shapes: 11 programs and 7 ends, with no contract, as Diameter, and with each of the three contracts | All 385 cells pass. In the 133 with a contract that the shape keeps, the list is exact. |
| osmo-stp with Debian's file and `rest`, at 30,000/s: 200 restarts, 200 kills, 5 power cuts | Nothing was lost, repeated, reordered or set aside. During the kills, which shared the machine with other tests, a backlog grew to 16 s. |
| freeDiameterd with `answer`, at 3,000/s: 20 kills, 20 restarts, 4 power cuts | Each request was answered, and none was repeated or set aside. |
| Kamailio with `answer`, holding about 100 requests, through five kinds of end | Each was answered once, and none was set aside. |
| 20,160 crashes of `test_ledger.py`'s `stdout-crash`, eight runs side by side on four cores | No line came twice among 1,176,742. The one that once did was never traced, and we close it on this evidence. An earlier 5,500 crashes went unjudged, since a build replaced the library under them. |
| A sidecar of 2.0.1 followed by this one, with open forwards and held requests | Nothing was lost. A planned restart repeated no forward. |

osmo-stp at 30,000/s, with 2.0.1's sidecar and with this one in turn:

| | 2.0.1 | receipts |
| --- | --- | --- |
| the sidecar's CPU for each message, µs | 15.3, 17.4, 16.2 | 16.1, 18.1, 9.5 |
| p99, ms | 27, 5, 8 | 18, 47, 329 |
| the median succession in 25 kills, ms | 143, 133, 144 | 134, 143, 147 |

The third run with receipts had a backlog throughout, and so larger batches. We did not trace that.
