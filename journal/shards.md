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
| path MTUs | A shard reads them. It leaves a search, and a probe's answer, to the loop. |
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

That was the plan. The loop's work beside the shards was not built, because the copies that it was to hide [left the loop](shared-bytes.md) in another way.

## What each step gained

`pair_speed --associations 20000 --spread --skew 0.75`, in ns of the primary's loop for a message. These are single runs beside compilers, and one build varied from 1,137 to 1,818.

| | one shard | three |
| --- | --- | --- |
| as first built (efa45598) | 1,137 | 1,499 |
| the loop keeps off the lines that shards write; now with a WAL | 1,362 | 1,277 |
| the same, in turns of 1.5 ms | 1,451 | 1,314 |

**The first version lost.** The sum above had left out what it costs to cross cores. On this virtual EPYC a line that another core has written takes 230 to 390 ns to fetch,
`sem_post` takes 10 µs, and a thread wakes after 30 to 45 µs. The loop read each send queue's size and wrote each refund, so those lines went back and forth for every message.
Refunds are now dealt too, a send is checked against fields that seldom change, and every list between the threads is prefetched by its reader and by its writer.
These changes were measured only together. They cut the loop's time for input from 430 ns to 330.

The whole gateway, in alternating runs of `tools/speed.py --seed 7 ten=600,cut` on a quiet machine, without whole-program optimisation. It was offered 258,000 messages/s each way on average.

| | carried in and out, thousands a second | worst stall, s | loop | `shards` threads |
| --- | --- | --- | --- | --- |
| one shard | 110, 31 · 139, 34 · 143, 37 | 18.6 · 15.1 · 13.7 | 94 to 99% | |
| three | 183, 43 · 197, 59 · 218, 116 | 11.1 · 9.9 · 7.8 | 95 to 97% | 23% each |

So three shards carry 1.5 times as much, as the sum had said, and nothing was lost. But that is far from the target.

## The roofline, and what is left

Six cores give 10 µs for each of 600,000 messages, and those runs used under three of the cores. The loop alone may spend 1.1 µs, and spent about 3:

| the loop, with three shards at its limit | % |
| --- | --- |
| its own shard | 22 |
| the kernel: wake-ups, `epoll`, heartbeats and interrupts | 9 |
| the allocator, and the clock while it waits for the others | 10 |
| the mailbox, dealing, joining, the log and the gate, with no function above 5 | 59 |

We had taken the study's 2 µs for the cost at the limit. But under overload each message gets a packet and a checkpoint of its own, so it costs half as much again, and the pair does not recover.
One such feedback was found and removed: once a peer had a backlog, all its windows counted as narrow, and none of its SACKs was delayed. Its gain has not been measured by itself.

A further step is to let the shards work while the loop reads the next turn's input. That takes the first row and the waiting off the loop. The loop would have to log each send itself,
so that a commit stays in one batch, and join before anything else reads a TCB. [A smaller step](commits-beside-shards.md) was taken instead, and that entry has the latest roofline.

## With the rest of the data path improved

Six runs of a78cc1a1 with seed 21, without whole-program optimisation. Both WALs were kept in memory, because we had guessed that the disk was the limit. It was not.
In three runs the hypervisor withheld the cores for 196 to 383 s in all, and in the others for under 20. Rates add both directions, in thousands a second, and include the slow start. No run lost a message, and none kept within 500 ms.

| | the quieter runs | the disturbed ones |
| --- | --- | --- |
| `ten=600`, three shards: carried of 480 | 426 · 379 · 401 | 211 · 201 · 293 |
| the same with five | 434 · 399 · 435 | 199 · 185 · 288 |
| the loop's load with three, and with five | 86%, 76% | |
| `ten=400,cut`: worst stall, s | 2.3 · 3.9 · 2.0 | 7.8 · 7.6 · 6.6 |

Five shards gain 5% on quiet cores and lose as much on others, so the default stays at half of the cores. With five no thread is full, and the load is still not carried.
So the next limit is probably the throttle, or the window that a busy association gets in one round trip. That has not been tested, and comes before any further work on the loop.

## What went wrong

- **Back-pressure did not see what had been dealt.** A thin link was given half a megabyte in one batch, and the standby was dropped for it (`surges` with `--shards`, two seeds of 360).
- **The takeover's sweep** resumed associations as quiet while their packets lay dealt. The engine's own tests showed it, once they ran with shards.
- **ThreadSanitizer found two races** that no simulator could: a lookup that is `const` wrote the cache of recent tags, and a former primary's engine touched the store as another thread freed it.
- **The engine's tests at first applied every fact directly,** because a shard told that it was forked by comparing two sinks, which are one there. A mutant that survived showed it.

With three busy loops on each of four cores, three shards forked in every turn for 30 s caused no takeover, and the worst wait was 39 ms.

## Is the throttle the limit?

No thread is full at 600,000/s, so we suspected the narrowed windows. 70de0625 narrows none for the processor's sake. It took turns with 805d5968, both optimised as a whole. Figures are worst stalls in ms, and no message was wrong.

| | with the throttle | without |
| --- | --- | --- |
| seconds that the cores waited for their host | 24, 79, 10 | 84, 26, 4 |
| `ten=300,cut,ip` | 1,979, 2,493, 2,272 | 2,162, 582, 730 |
| `ten=400,cut` | 1,138, 1,800, 1,832 | 2,096, 919, 870 |
| `ten=600` | 5,485, 6,494, 5,164 | 6,690, 5,262, 4,942 |
| the same: thousands carried a second, of 480 | 359, 297, 385 | 283, 371, 369 |

So the guess was wrong for the capacity, which is the same without it. But in the quieter runs the throttle made the stall after a takeover up to three times as long. It seems to take that backlog for overload.
The trial was not kept, since real overload needs those windows. A takeover's backlog should be exempt from them for as long as it shrinks.
