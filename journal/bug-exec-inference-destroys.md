# `hitless exec`: a wrong guess destroyed a message

[Receipts](exec-receipts.md) have replaced what this entry decides about which messages are finished, set aside or forwarded again.

**Decision.** The pair keeps a copy of every read. Inference still decides what a successor reads and what is set aside, but it frees no last copy.
Only the living sidecar releases copies, so every kind of end keeps them with no code for that end.

**Found by** each round of outside tests, with another program: a first late answer, heartbeats in place of answers, a queue in memory.
**Cause.** The sidecar inferred from rests and counts that a message was finished, and then consumed it. A program that holds a message can make the very calls of one that has finished it.

## The design

Before each commit the sidecar sends that commit's reads as one block, in the frame that sets messages aside, which the library keeps ahead of the commits.
The primary puts each block into a mailbox `NAME/retained/aside`, by facts that every version reads. So blocks are replicated, logged, restated and spooled by the code that there was, and a mate of 2.0.0 keeps them too.
Each second the sidecar says which of its seconds may go. It counts only time in which it has run itself.

| other way | why not |
| --- | --- |
| Leave reads unconsumed for 60 s. | They fill the receive windows. |
| Park each read as a set-aside item. | Three facts and an index entry for each message, and room for 65,536. |
| The gateway keeps consumed deliveries, with no second copy on the link. | New facts and a new snapshot, which a mate of 2.0.0 cannot read. It is the cheaper way, once that version need not be paired with. |
| A file on the program's machine. | It dies with that machine. |
| Stop feeding at the bound. | An STP that has dropped one message owes an answer for ever, and two restarts at the rated load fill the bound with copies of finished work. Either would stop the service. |

So at first the oldest copies went at the bound. They now [move to the disks](bug-exec-retained-reads-are-evicted.md).

## Which heuristics are left

A retained read raises no alarm. So a heuristic is needless only if, without it, each held message is still set aside. We turned each off in turn, and ran the 26 tests of held messages and some programs written for the purpose.

One is deleted: a program that had had an effect, and owed an answer, was not taken to rest for a second. The count of answers holds those reads anyway. A server with a ledger behind TCP carried 9,456 messages/s with it, and 10,640 without.

| stays | without it, these held messages are only retained |
| --- | --- |
| the look for sleepers | those of workers that write more than they read, of a helper's queue, and a request whose answer is cut |
| 1,024 reads behind a sleeper | those of such workers |
| a late answer may be the first of several parts | the request of such an answer, at a kill |
| all reads since the program last owed nothing | those behind uneven timers, and of a fixed number of open requests |
| presuming sooner when parking is full | 6 of 23, with messages of 16 kB; with it, 0 of 34 |
| what is in hand | a helper's queue, and a batch that is answered and not yet stored |
| an exit finishes only a sole read, or a habit's | the queue of a program that has written as much as it has read |

Two more made no difference in those runs, and stay for a case that `balance_test.cc` has. The latest reads stay suspect for a program that turns to answering the oldest first. And one read for each thread stays unfinished for a pool that answers before it stores, where we cannot see the store.

## What it costs

Each inbound message crosses the application's connection and the link, and is written to both WALs, once more. The state grows by 550 MB at the rated load, and a whole snapshot takes that much longer.
A lineage that ends leaves one more spool, which no application releases.

On four shared cores, osmo-stp carried 37,195 messages/s before and 36,933 after, and the sidecar took 10.6 µs for each in both (`bench.py build/bin m3ua --seconds 6 window:8000`, one run each).
It bore 70 s of the rated load and then three power cuts, with nothing lost and a longest gap of 0.32 s. Latency on an idle machine was not measured.

## A wrong guess

We first put a block's run and second into its send's context. A real primary of 2.0.0 then reported 2^64 - 10 messages as set aside, since it indexes by that field. The unit test had had only one block.

The outside test of this change found two more. Copies expired behind a backend that hung for 75 s, since giving up on the answers ended the sign. That, and having helpers, now count for good.
And a drop just after a takeover took the living program's copies, so a primary that knows no run spares the latest.

## Tests

`tests/exec_pair/test_shapes.py` and `test_shapes_of_diameter.py` cross eleven shapes of program with seven ends. Their power cut stops both processes, so that no connection closes.
`test_retained.py` and `tests/mailbox/retained_test.cc` have the rules of expiry.
