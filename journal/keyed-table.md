# A keyed table for applications

**Decision.** A commit can put and delete entries of a table that is replicated like the mailbox. Each entry is named by an association and a key, and is seen by that association's worker, or by all if the association is zero.
The rows are kept in the order of their last change, and one walk in that order serves new owners, workers, snapshots and spools.

## The problem

A relay that kept 16 bytes for each open request in its checkpoint failed at 4,096 of them, which is 0.14 s of the rated load. It then failed for good, because the answers lay behind the requests.

## What workers see

A request comes to one worker, and its answer to another. Only the last option was built.

| option | why not |
| --- | --- |
| A worker asks the gateway for each key. | Every answer waits for a round trip, and two workers can both read an entry before either deletes it. |
| Every worker has the whole table. | Memory and traffic grow with the workers, and each generation loads it all into each. |
| A key's hash picks its worker. | The answer's worker is not that one. |
| **The application names the association.** | The worker that gets the answer has the entry, and nobody else does. Routes go under zero. |

Entries outlast their association, because a relay needs them just then, to fail or redirect the requests. To drop 200,000 at a `Down` would also stall the loop.

## How a worker hears of the others' changes

They could have been deliveries, which are ordered and replicated already. But a delivery that a dead worker had not consumed would bring a deleted entry back to its successor, and every message's path would have had to tell the new kind apart.

So each change takes the next *version*, and a worker's place is one number, which its library keeps through takeovers. The gateway offers no delivery until it has told the worker all earlier changes.
A deletion that another worker must hear of leaves a tombstone. The latest 65,536 are kept, and a worker that is further behind yields and is given its part anew.

Two workers can write one key at once, as when a server reconnects. Each would then end with the other's value. So the library leaves out a change that one of its own commits is going to override.

## The limit

The protocol cannot refuse one commit and go on. So `Role` gives each worker its part of the free room, and the library returns `kTableFull` at once. Deletions always fit, so the answers behind a full table are never held up.
If the limit has fallen to under half meanwhile, the gateway deposes the sender, which drops the commit. A refusal would have been repeated for ever.

The same serves a first commit that meets a mate of 1.0.0. Once a table exists, such a mate is not fed at all, since its takeover would lose the table silently. That lasts for the lineage, even if the table is emptied.

## Spools

A piece of the table is stored as the checkpoint of no association, so the file's format is unchanged. A reading gives the latest whole copy's table, and then what any later, partial copy has. Each entry is released by its digest.

## Measured

`tests/client/measure_table.py`: one gateway with its WAL in memory, on four cores of a busy machine, one run each. Keys have 8 bytes, and deletions are scattered. Times are milliseconds, until acceptance, for C++, C and Python.

| entries | fill | resume | empty |
| --- | --- | --- | --- |
| one of 16 B | 0.4, 0.3, 0.3 | 0.9, 4.6, 0.7 | 0.2, 0.3, 0.2 |
| 1,000 of 16 B, a commit each | 3.7, 2.9, 17 | 1.1, 6.5, 1.9 | 2.8, 3.9, 12 |
| a million of 16 B | 697, 510, 609 | 126, 67, 703 | 1,403, 1,388, 1,485 |
| a million of 256 B | 1,073, 853, 934 | 327, 261, 1,307 | 1,854, 1,897, 1,995 |
| 256 of 1 MiB | 590, 432, 376 | 299, 223, 488 | 1.6, 1.5, 5.7 |

The first version, 8af22926, had these gaps. They were mended together, but each shows in another figure.

| gap | mend | before | after |
| --- | --- | --- | --- |
| Deleted values were copied, in case a spool must undo the commit. One turn took 112 ms, which can cost a takeover. | The rows are moved. | 106 ms to delete 256 MiB | 1.6 ms |
| A turn gave a new owner eight pieces, of any size. | It stops at 512 KiB. | turns of 12 to 16 ms | none of 10 ms |
| Keys were in a B-tree, for fear of a hash table's growth. | 1,024 small hash tables | 1.1 µs a put, 2.2 a deletion | 0.7 and 1.4 |
| The library copied the whole table under its lock, and sent no ping meanwhile. A twin takes over after 100 ms. | It fills one buffer, and the receiving thread compacts that. | 654 ms to resume with 256 MB | 327 ms |

What is left of a deletion is probably cache misses in the tree of versions; we did not profile it. Python spends 0.6 to 1 µs on each entry's objects.

Traffic that uses neither the table nor relaying pays for some tests in each send and each turn. By cachegrind, `pair_speed --associations 2000 --rate 60000 --seconds 4` ran 4,274 million instructions before 8af22926, and 4,284 million with it.
That is 0.23%, of both gateways, the library and the peers together.

## What we got wrong

- The gateway took credit for changes, and the library did not count that. So a worker with a small buffer stopped for good. The simulator's class `relays` found it in its first run. 2,500 seeds then passed.
- A spool left out the messages that its reader had committed as the lineage ended, but gave the table without those commits' changes. The library now adds them.
- One C call served both kinds of commit, and a null `progress` consumed everything. An empty array is often null, so there are two calls.
- Changes first shared the commit's 4 MiB with the sends. A relay that forwarded a full batch could then never have committed it.
