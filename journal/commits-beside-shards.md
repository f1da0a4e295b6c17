# Commits beside the shards

**Decision.** Under heavy load a worker's commit has two halves. As it is read, the loop checks it, and deals its sends. The loop consumes its deliveries and replaces its checkpoints later in the same turn, while the shards' threads work.
A commit is still in one batch of the log, and no format changes. The loop and the shards' threads also outrank the I/O threads.

All figures are from `tools/speed.py --counts ten=600` on a machine of 32 virtual cores that ran nothing else, with frame pointers and without whole-program optimisation.
Rates add both directions, in thousands a second, over 2.5 s of the full load. That machine's speed drifted by 30% within minutes, which shows in the standby's time for a message. So compare only the runs of one table.

## The problem

The pair carried 350 to 490 of the 600. At 489 the loop was full, and its time went to this:

| work | % |
| --- | --- |
| forks: its own shard, waking and awaiting the others, and joining | 43 |
| workers' requests | 15 |
| dealing packets | 10 |
| sending packets, because the packet threads lagged | 5 |
| the allocator | 4 |
| deliveries | 3 |

The forks came from three places, where we had assumed one. The engine forked once 512 KB of packets had been dealt, again at the end of the turn, and again in the short turn that is meant only to release output.

## The roofline

Six cores give 10 µs for each of 600,000 messages. The best run below spent 8.8 at 589:

| thread | % of a core | µs a message |
| --- | --- | --- |
| four `packets` | 232 | 3.9 |
| the loop | 87 | 1.5 |
| three `shards` | 76 | 1.3 |
| `streams`, about half of it for sending packets | 69 | 1.2 |
| `clients` | 43 | 0.7 |
| `wal` | 12 | 0.2 |
| the standby's loop, on its own machine | 72 | 1.2 |

So the loop and the six cores would both be full at about 680, and that leaves too little for a takeover and a rejoin at 600. The loop was to spend 1.1 µs.
The largest item is now the kernel's sending, at about 7.5 µs for each of 290,000 packets. In a drill that includes the switch and the peer's receiving.

The rig was not full. Its cores were 70 to 76% busy, each worker 50%, and the generator was 2 ms late at the p99. But its 96 lean peers take ten cores, and may slow the gateway through a shared cache.

## What each change gained

Both versions of this table paused the engine at 6,144 unsent packets, and not at 1,024 (seed 34). No message was wrong. Each variant ran only once or twice, and not three times.

| version | carried | median wait, ms | worst, s | the standby's µs a message |
| --- | --- | --- | --- | --- |
| before (97623d53) | 389 · 400 | 849 · 558 | 5.6 · 5.7 | 1.7 · 1.6 |
| commits beside the shards, no fork for a few packets, and the first two rows of the next table (3e29bcf8) | 488 | 249 | 5.2 | 1.4 |
| and priority (493b7be7) | 589 | 62 | 3.9 | 1.2 |
| that with input gathered for 3 ms; not kept | 534 | 141 | 4.3 | 1.3 |
| that with four shards; not kept | 566 | 90 | 4.2 | 1.3 |

The standby also gains from `memcpy` and from fuller packets. But part of the fall in its time may be the machine's drift, which would then flatter our gain as well.
With priority, the time that the shards' threads waited for a core fell from 40% of one to 18%. The worst waits are those of inbound messages of busy associations.
`ten=450,cut` with priority and 2 ms of gathering stalled for 1,080 ms. That message fell due during the rejoin, 2.7 s after the cut.

## What gained nothing by itself

These ran with the limit of 1,024, and before the throttle had learnt to bear a backlog. Each figure is one run.

| change | carried, before and after |
| --- | --- |
| `memcpy` in place of `std::ranges::copy`, of which GCC 12 makes a loop over bytes | measured only with the next |
| Prefetching in staggered steps, and two lookups inlined, whose `optional` waited for every pending store | 369, 346. The shards' threads fell from 55% to 49%, which is little more than the rate did. |
| Gathering input for 3 ms | 346, 383, while the machine got 7% faster |
| Priority | 383, 383 |
| Pinning the loop and the shards to cores | 457, 497 once. In another series it gained nothing relative to the standby. Not kept, since it would bind a pair to a core that a neighbour may fill. |
| Four and five shards | 489, 450 and 459 |
| Commits beside the shards | 469 · 461, 459 |
| Huge pages for all memory, at 160 on three cores | At most 7% less time, for 110 MB more. Not kept. |

**Why the same change first gained nothing.** In seven runs of five variants the pair sent 257 to 267 thousand packets a second. One sync of the WAL releases more than 1,024 packets at once, so the engine and the input kept pausing.
Input then came in lumps, and most forks had either commits or packets to flush, but not both. We had read "the loop is 87% busy" as proof that the loop was the only limit.

## The options

**Shards that run across the end of a turn,** while the loop reads the next input, would hide more. But the loop reads an association's state and addresses to deal a packet, and a shard writes them.
A commit would also be in one batch and its sends in the next. We reckoned that design at 58% of the old time for a turn, and this one at 70%. The six cores would not allow the difference, so it was not built.

**Checkpoints dealt to the shards** would have moved the work, but not hidden the wait for them. The mailbox would then have had several writers.

## The rules

- Only a worker's commit is put off, and only if it names no delivery up to the highest that the worker has named before. So it is valid whether or not the earlier ones have been applied.
- Any frame but a send, a commit, credit or a ping first finishes all commits. So do a closed connection, an operator's command and the end of the turn.
- An association's first checkpoint needs a look at its TCB. Such a commit, and all after it, wait until the shards have been joined.
- The windows that a commit opens are refunded by the next fork, which is due within a few milliseconds.

## What is left

In overload the loop still finished over half of the commits at once, and still forked for 512 KB of packets in the middle of its input. We did not find out which rule held those commits back.
To deal more at once, the receive memory's reserve would have to cover it.
