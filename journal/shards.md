# Shards

The associations are divided among shards, which run side by side in one phase of a turn. The loop deals out packets and sends, each
shard turns its own into a part of the batch, and the loop joins the parts in shard order. A batch stays a plain sequence of the same
facts, so no format changes, and nobody but the primary's process knows how many shards it has.

## The problem

With 20,000 associations the loop spends 2 µs on a message at best. At 600,000 messages/s it may spend 1.1, if a third is to be left
for the backlog of a takeover. Two separate pairs on the same six cores carried that load, so the cores suffice, and one thread does not.

The loop's time at its limit, with the workers' costs already mended:

| work | % | belongs to |
| --- | --- | --- |
| SCTP, and waiting for its cold state | 44 | one association, but for about 6 that find it |
| checksums of packets and payloads | 4 | one association |
| allocator | 4 | half and half |
| copying | 18 | half and half |
| mailbox | 14 | an application |
| log, gate and the rest of the node | 7 | everybody, but for about 3 that encode |
| host and other | 9 | everybody |

So 56% is one association's own work, and 44% is not.

## What associations share

| what | how the shards keep off it |
| --- | --- |
| the index of tags and endpoints, ids, tombstones, orders, dials, sweeps | Only the loop changes them. Handshakes, closes and changes of address run while the shards stand still. |
| the memory totals, the peers' accounts and their counters | A shard reads them as they were when the phase began, and keeps its changes for the join. A limit on what is dealt at once bounds the error. |
| the order in which associations were last used | the same |
| the mailbox | A shard lists its messages and confirmations. The join hands them over in the order of the log. |
| the log and the gate | A shard encodes into buffers of its own. |
| a snapshot under way | An association that a follower still lacks is left to the loop. |
| loans of memory, and the verdict on a WAL | An association that has a loan, or is on probation, is left to the loop. |
| the throttle | A shard reads the allowance, and keeps what it has served for the join. |
| timers, the queue of associations to flush, the packet being built, counters, jitter, complaints | Each shard has its own. |
| payloads' reference counts | A payload belongs to one association until the join, and to the mailbox afterwards. |
| the allocator | It has a cache for each thread. |

## The options

**Free-running shards.** Each has a store, an engine and a thread, and queues to a coordinator, with a common seal. Nothing waits but
the seal, so the limit is the larger of the coordinator's 44%, with about 5 more for the queues, and a shard's 56% / n: 2.0 times from two
shards on. But a commit must be checked against state that another thread is changing. Snapshots, spools, status, the self-test and
the roll call all read the store, and each would become a protocol. A batch would need parts that followers understand, and a shard
that gets no core would hold up every seal.

**Phases within a turn.** With the same 5 for dealing and joining, a message costs 49 + 56 / n: 1.3 times with two shards, and 1.5 with
three. The loop can release earlier turns' output meanwhile, which is about 20 of its 49. Three shards are then hidden behind that, and
the gain is the same 2.0. There is one store, and whatever is rare reads it as before. The loop runs any shard that no thread has begun,
so a thread without a core costs only its help. A turn ends only when every shard has, so the heartbeat proves that they all move.

Either way the loop's own part is the limit, and that is where the next gain lies. The phases reach the same limit with far less that
can go wrong, so they were chosen.

Six cores at 600,000 messages/s must also hold 1.7 cores of packet threads, one of streams, and 0.2 for the WAL. The state's 1.3 makes
4.2. That leaves no room for threads that spin, or for more than three shards.
