# From 140,000 messages a second towards 300,000

**Decision.** The first packet to a peer costs far more than those that follow it, so a routine SACK waits up to 4 ms for company. At high
rates, packets for one peer go through the kernel as one. The loop fetches each association's state ahead of use, and the application gets
more credit.

[Overload](overload.md) overturns what this entry says about putting packets first.

**The problem.** The pair held 140,000/s with a p99 under 10 ms, against a target of 300,000. It spent 28 µs of CPU on a
message at the rated load, against 22. And `surge`, at 300,000/s, sometimes stalled for many seconds.

Figures are from single drills of 7 to 15 s, with `surge`'s traffic unless they say rated, on 32 virtual cores of which
each machine had four. Each series had a machine to itself, but not a host: the same drill can differ by a third in the
loop's speed. So a table compares runs of one series, and only large differences mean anything. The three-run figures
are in [performance.md](../docs/performance.md).

## A peer costs, and not a packet

We had thought that a packet costs 22 µs. In fact the *first* packet to a peer costs that, in waking it and in cold caches,
and one that follows at once costs much less. Half of our packets hold only a SACK. So a routine SACK now waits in the
host, up to 4 ms, until something else goes to the same peer. Routine means that nobody can be waiting for it: less than a
packet of DATA, in order, with no I bit and a wide window.

| rated load | CPU, µs | p99, ms |
| --- | --- | --- |
| no waiting | 29.6 | 1.81 |
| a SACK waits up to 4 ms | 25.4 | 1.83 |
| and UDP GSO batches | 27.1 | 1.98 |
| GSO batches, up to 8 ms | 25.6 | 2.29 |
| GSO batches, 4 ms, and a second sender only beyond 24 waiting peers, not 12 | 23.7 | 2.12 |

At first we did not use SCTP's own delayed SACK. An association at the rated load has a message every 70 ms on average, so it would
have had to wait tens of milliseconds to save anything, and a peer resends after a failure only what is older than its
estimate of the round trip. A peer has a message every 2 ms. The wait turned out to [help at a failover](peers-timers.md).

Input now gathers for 500 µs and not 400. With 600 the CPU was 21.4 against 22.8, and the p99 2.18 against 1.90.

## GSO batches

With `UDP_SEGMENT`, packets for one peer go through the kernel as one. They must be of one size, but for the last. Padding
them would have put chunks on the wire that no peer asked for, so they are sorted instead, keeping each association's order.

At the rated load that saves nothing (above). At 300,000/s, with two sending threads, it halved the system's sends, from
180,000 a second to 75,000, and the p99 from 83 ms to 39. Its price is that tcpdump on the gateway sees a GSO batch as one
broken packet. So GSO batches run only above 100,000 packets a second, and `hitless capture` uncouples them by their checksums.

Our first version served 40 packets of a peer in each round, and starved the busiest peer. It is 128.

## The loop waits for memory

No function had more than 3% of the loop. An association is 1.3 KB in 21 cache lines, behind three hash tables, and a message
followed, by our count, 16 pointers, one after another. The engine now looks ahead over 32 packets, sends or associations, and takes each
step for all of them before the next. Without that, one run at 300,000/s fell over (p50 700 ms against 8) and another had a p50
of 6.2 ms against 4.3. The log's bytes were copied six times on their way to the kernel, and are now copied four times.
`-O3` with link-time optimisation was worth about a tenth: a p50 of 3.1 ms against 3.7 at 300,000/s, and at 400,000/s of 19 and 458 ms
against 986 and 1,128.

What the standby had acknowledged used to wait behind a whole turn of new input. It is now released first. We could not see
the gain through the noise, and kept it because it is one line.

## The collapse was the application's credit

Past its capacity the pair did not fall behind a little, but by seconds, and nearly all of it inbound. We blamed cold caches, and
then the share of a turn that packets get. Giving packets strict priority made it *worse*, which was the clue, with one more: in those
runs the peers had resent almost nothing. Their packets were being read in time. It was the deliveries that waited.

The library gave credit for 4 MB of them, and credit travels in the same stream as the application's sends. Once 4 MB of sends
queued there, the credit took 100 ms to come round, which allowed 36 MB/s of the 42 needed. Holding back deliveries saves the loop
almost nothing, so a small deficit became a large one, and the waiting messages made everything cold. With 16 MB, `surge` passed in both of the next two
runs, where it had failed three of the four before (two of them on a busier host). At 400,000/s the waits are still seconds, and still inbound, but now with
the peers' timeouts behind them.

## What did not help

| tried | result |
| --- | --- |
| Encrypting and writing the streams on a sending thread (a44c14e; removed by 77a4755) | The loop was 5 to 10 points less busy at 300,000/s, but carried no more at 400,000/s (p50 1,296 and 1,544 ms against 900 and 465), and had spikes of 137 to 1,785 ms. The loop must still write the bytes to memory that another core has read. |
| Keeping the helpers off the loop's core (ab906ac) | p99 17, 31 and 25 ms with it, and 30, 26 and 23 without. |
| Huge pages for the heap | Better in most of the first comparisons. After the look-ahead, no clear gain, and a fault can stall. |
| Reading packets before applications, when behind | p50 1,128 and 986 ms at 400,000/s, against 686 and 470. See above. |
| Real-time scheduling after a delay of 3 ms | It was harmful: at 200,000/s a p99 of 45 ms, against 8.9 without. Our own helpers set it off, and then waited behind the loop. Now that [backup heartbeat threads](detection.md) vouch for a late loop, it takes 10 ms. |
| Three senders and a receiver on four cores | One thread too many. Four shards are now the loop, two senders, and a receiver that sends when it has time. |
| One sender, with `shards = 3` | The smoothest of all at 300,000/s, but a p50 of 5.7 ms and a p99 of 19. |

## The loser came back, for bulk

`full-windows` then failed, on this code and on the old: on a slow host the loop could not deliver 4 GB in 20 s. There the bytes are the
cost, and the helpers are idle. So a write of 192 KB or more, which only a backlog or a snapshot makes, goes to a sending thread after all.
(It has since got [threads of its own](draining.md).) With 1.3 GB held, deliveries went from 17,000 messages of 8 KB a second to 44,000, and redundancy came back in 6.9 s against 11.7 (one run each).
We had judged the idea by one workload, and its spikes were probably the collapse above.

That run showed a starvation too. With the standby back on a full link, the packets that it relayed took each bit of room in the log as it
opened, so the application was not read for seconds. Now the two take turns.

## A second attempt at ten times

The collapse that remained had [a cause and a cure](overload.md) of its own. These were for the p99 and the CPU.

**BBR.** The machines' default congestion control cut the link's window to four segments for 200 ms, every 10 s or so. We had taken
those spikes for the host's. It is [no longer used](detection.md).

**SCTP's delayed SACK after all,** but only where it is harmless. A peer that sends 40 packets a second on an association has filled its
congestion window long before any timeout, so it has nothing young to leave on a dead path. Those are also the only associations on which a short
wait finds company. Alternately on one machine, with timers no longer cutting the gathering short:

| rated load | packets sent, /s | CPU, µs | outbound p99, ms |
| --- | --- | --- | --- |
| no delay | 47,900 | 24.3, 23.8 | 2.19, 2.11 |
| **10 ms, above 40 packets/s** | 39,200 | 21.5, 22.3 | 2.00, 2.04 |
| 16 ms, above 25 packets/s | 37,500 | 22.3, 22.9 | 2.19, 2.37 |

The worst stall at a power cut, on three 8-core machines with the same seeds for each version:

| peers | every SACK at once | up to 5 ms in the host | and this delay |
| --- | --- | --- | --- |
| `tuned`, 7 to 9 runs | 701 to 735 | 699 to 731 | 686 to 734 |
| `quick` and `asconf`, 6 runs | 2,052 to 2,099 | 2,059 to 2,106 | 2,066 to 2,107 |

**Fewer cold lines.** Recency is a stamp and no longer a list, ids are looked up in a small array first, and the standby and the deliveries look
ahead too. The list had been 2 to 4% of the loop's profile, and the lookups 2%. We could not measure the sum through the noise.

**A pipeline instead of one loop.** With every write to the link and the application on threads of their own, the loop does little but run the state machine.

| four cores, p99 in ms (inbound / outbound) | 300,000/s | 360,000/s | 400,000/s |
| --- | --- | --- | --- |
| the loop writes, unless it is 192 KB or more | 14 / 22, 11 / 12 | 19 / 32 | 22 / 36 |
| the same, each thread pinned to a core | 12 / 16, 11 / 18 | 9 / 11 | |
| the pipeline, pinned, its writers at real-time priority | 14 / 30, 10 / 17 | 18 / 72 | 12 / 15, and 12 / 22 with huge pages |
| the pipeline, not pinned, on another machine | 33 / 37 | 20 / 22 | |

The pipeline takes about a tenth off the loop, but it is six threads on four cores, and they queue behind one another: a sender waited for
a core up to a third of the time. None of these reached 10 ms at 400,000/s, and the differences are hardly more than those between two runs of one
setting. So we kept the first, which needs no cores of its own. To repeat the pipeline, lower `kWorthHandingOver` to 24 KB.

## What is left

At 300,000/s the four cores are 80% busy in all, two thirds of it in the kernel's handling of packets. Dividing the state machine among
threads, and with it [the one log](one-log.md), could therefore add a quarter at most on four cores, and we did not build it. At these rates the
60 peers and the application also have a p99 of 2 to 4 ms in merely sending on time, which counts against the 10.

## A helper that hangs

An independent check froze one sending thread. The loop went on with its heartbeats, and even excused the peers' silence as its own
fault, so 112 associations were aborted beside a healthy standby. Now, if any peer's packets stand still for 200 ms, the loop stands still with them,
and the mate treats it as any loop that hangs.
