# Sending the table ahead of a change of workers

**Decision.** When workers are to change, the gateway first sends each its next part of the table, while all still work. The library keeps that part, and the new ownership's load only adds what has changed since.
Applications need no change.

## The problem

A change of workers ends every ownership, and each new one began with its whole part of the table. With 2 million entries, all answers stopped for the transfer.

| longest gap in the answers, ms | second worker joins | third | fourth | one is killed |
| --- | --- | --- | --- | --- |
| entries under association zero: before | 422 | 595 | 786 | 619 |
| after | 26 | 20 | 16 | 15 |
| entries under their associations: before | 303 | 244 | 303 | 275 |
| after | 24 | 20 | 25 | 28 |

Each is one run of `examples/count.c` on four cores, with 274 MB of table.

## The options

| option | why not |
| --- | --- |
| Shares that only shrink when a worker joins | A worker's share is the remainder of the id, and applications are told so. |
| The library keeps a copy of the table. | It doubles the memory for good, and three quarters of a worker's associations are new to it anyway. |
| `Resumed` has only the difference, if the application asks for that. | It helps only programs that are rewritten, and a dropped commit leaves their copy wrong. |

## What it took

A worker's deletion in its own share used to leave no tombstone, since nobody else had the entry. Now its next worker may have it already. So while any part is being sent ahead, every deletion leaves one. That is a field of the fact, and so needs the format of 3.0.0.

The pieces hold for one connection and one term, since a successor may give the same versions to other changes.

## What is left

- An application that builds a map from `Resumed.table` still takes its own time for that: in Python about 0.6 s for a million entries.
- If the table has changed meanwhile, the library walks the part once to drop what was replaced.
- The share of a worker that has died waits for the transfer, as before. After 5 s the change goes on regardless.
- A table with over 65,536 deletions during the transfer begins it again.
