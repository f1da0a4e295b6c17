# Runs in the mailbox, and commits that only clear marks

**Decision.** Shards write their deliveries into *runs*, which the loop only numbers and which never move again. A commit clears a mark for each delivery and sorts its sends' ids by shard.
All that needs cold memory (the send's association, its payload, the window's refund, the checkpoint, the freeing) happens in the next fork, on the standby too. No fact has changed.

## The problem

The loop spent 0.42 of its 1.2 µs a message on requests, joins and deliveries. [The earlier design](cheap-mailbox.md) had kept payloads off the loop, but it still fetched these lines, most of them from another core:

| lines for a message in and a message out | before | now |
| --- | --- | --- |
| the shard's event, and the delivery that is made of it | 2 | 0 |
| the delivery again: to pick each worker's, to copy it into frames, to check a commit, to move it aside and out | 3 | 0.1, for a byte of seat and four of size |
| the payload's count: up and down for the frames, and down to free it | 3 | 0 |
| the send's association, to see whether it takes the send | 2 | 0 |
| the decoded send, its payload's pointer, and the shard's list | 1.5 | 0.4, for its id and a place in the list |
| the refund's list, and three touches | 1.5 | 0 |
| the checkpoint: its frame, its own line | 2.2 | 1.2, to log it |
| the confirmation | 1 | 0.25 |

At about 25 ns for a line that is fetched with others, that is 0.2 µs a message before and 0.025 after. The instructions that remain come to about 0.04.

## What it gained

`tools/speed.py ten=400,cards` with a profile of the loop, on a shared Xeon, where the whole message cost 8.3 µs. Equal runs differ by a third there, so these are shares of one profile.

| on the loop, outside the fork | ns a message |
| --- | --- |
| which checkpoints are the application's, their copy, the commit's record | 35 |
| the commit's numbers: share, marks, what is set aside | 35 |
| sorting the sends | 15 |
| offering each worker its deliveries | 20 |
| joining, and confirmations | 20 |
| all | 125 |

The limit of this design is about 65. A loop that is left 0.3 µs in all could carry three million messages a second, so we stopped here.

## The options

**Who sorts the sends.** The plan had the connection's thread cut a commit into a slice for each shard, by a table that the loop publishes. That table changes while commits are under way. A send that is
sliced by an old entry is referred to the loop, and a later one overtakes it. A commit of 100 sends has eight for each of 12 shards, so the loop would handle an eighth as many slices, of three times the size.
So the reader only gathers the ids into one array, and the loop sorts them by a byte each. It needs no table that threads share, and costs 15 ns.

**Who checks the consumed numbers.** The connection's thread knows only what it has delivered itself, and after a takeover a worker commits what another machine has delivered. A run keeps each delivery's seat in a byte instead.

**Runs, or pages of consecutive numbers.** Pages are simpler, but numbers are known only at the join, so the loop would copy 48 bytes for each delivery. A fork gives a shard some 40 deliveries, and under less load two.
A run for each fork would then waste most of its room. So a shard goes on filling its run in the next fork, and the mailbox holds *stretches* of runs.

**What one message may keep alive.** A run is freed whole. It holds at most 24 KB, and the mailbox keeps at most 2,048 stretches behind its cursor, so an application that leaves one message in each wastes 48 MB at most. Older ones are copied into [a tree of pages](old-deliveries.md).

**Where refunds are made.** A run remembers which shard of how many has made it, and that shard refunds it. A shard is a function of the tag, so this still holds after a takeover. A run of the loop's is refunded one message at a time.

**Checkpoints** share nothing with SCTP, so they need no slices. The first shard replaces all of them, since the loop runs that one while the other threads wake. It takes 65 ns for each.

**The limit of a send queue.** The plan refused a library only after the commit that overran it. The store now counts the queues that are nearly that long, and while there is none the check is skipped. So a refusal still changes nothing.

**The payload's count** is now atomic, because any thread may drop a run. The last owner takes no atomic step. With plain counts we found three ways to a race: a copy in the tree, a message that is fed back, and runs that a rejoin moves between copies.

**Touches** went from an array into the TCB, which saves each fact a cold line. A takeover now reads one line of each TCB, to find the busiest.

## Cutting the work

Of 8.3 µs on the primary, the kernel had 2.6, SCTP 1.8, copying 0.56, TLS 0.47, the allocator 0.41, the mailbox 0.35 and the payloads' checksums 0.31.

| tried or weighed | result |
| --- | --- |
| A send was copied into its frame's buffer, and from there into a payload, by the reader. | The shard now makes the payload, so that the log and the packet are copied from its own cache. The number of copies is the same: the buffer, the payload, the log, the packet. Together they are under 0.1 µs. Most copying is in the streams and the link. |
| Plain sends came one frame at a time. | The reader gathers up to 256 into one request. |
| The libraries wrote 20,000 times a second, for 0.55 µs a message. | A busy gateway asked them to gather for 1 ms (fb330959). TLS and TCP took 7.0% of the primary with that and 7.0 to 7.9% without, in two runs each, and the library's thread took a third more. It was removed. |
| Larger thread caches in jemalloc (`tcache_max` of 128 KB, 64 slots), since most of its time goes to buffers above 14 KB | Nothing: 3.4% of the primary before and after, and 35 MB more. Those buffers are freed by another thread than made them. |
| Shorter facts: 32-bit ids, implied TSNs, a bitmap for the consumed numbers | Not built. It would save about 36 of 345 bytes a message, or by estimate 0.15 µs, and salvage and signposts would have to read both forms. |

## The libraries

`tests/client/measure.py`: an echo of 250 bytes at full speed over a Unix socket, in µs of the application's processor time.

| | before | after |
| --- | --- | --- |
| C++ | 2.1 to 2.4 | |
| C | 2.5 | |
| Python | 16.2 | 9.2, and 4.1 once the example no longer copies each message with `dataclasses.replace` |

Python read each field through `ctypes`, and built a structure for each send. It now unpacks and packs whole batches with `struct`. A compiled module would gain perhaps 3 µs more, and would tie the package to one version of Python.

With 20,000 associations the C++ library takes about 1 µs a message, half of it for four cold lines: the ledger's, the unconfirmed sends', the names' and the last checkpoint's. Four workers then use 30% of a core each at 400,000 messages/s, so the peers limit the rig first.

## A backlog

One million messages of 250 bytes, on four busy cores, one run each.

| | 2.0.1 | now |
| --- | --- | --- |
| the gateway's memory, MB | 420 | 464, of which 8 went when the runs' arrays came to fit their size class |
| until the standby is back, with its disk and without, s | 2.3, 1.7 | 1.7, 1.3 |
| `mailbox export --waiting`: its memory in MB, and its time in s | 450, 31 | 23, 35 |

By calculation a delivery now takes 55 bytes beside its payload, and took 48. We did not trace the rest of the difference.

## How we know that nothing changed

With runs alone, 24 seeds of the simulator's class `workers` had the same digest as before. The class `rejoin` had another, which we put down to a backlog's frames being cut into other pieces, and did not trace.
`DeferringAndPlain` compares a replica that defers with one that replays the same log plainly, and the simulator compares its copies under `--shards`.

ThreadSanitizer now compiles the mailbox too. It reported nothing in its drill, nor in one with three workers and five times the load. That one overloaded the unoptimised gateways for 15 s, and five associations were aborted.

## What stands in the way

At 500,000 messages/s no function of the mailbox has over 0.5% of the primary. The largest leads are the shorter facts, the payloads' checksums (43 ns each, three for a message), and the standby's decoding of each commit's checkpoints on its loop.
We have no alternating runs of this change by itself.

## Wrong guesses

- That the loop must see no message at all. Arrays of a few bytes for each are nearly free, and the designs without them cost as much for each slice.
- That a run's bytes would be the memory to watch. It is the neighbours that one message keeps.
