# Latency against processor time, at the rated load and when idle

**Decision.** At the rated load, input gathers for 250 µs and not 500, and a second packet thread is woken sooner. That takes about 0.4 ms off the p99 on the plain network, and costs a fifth more processor time than `4f1461a`.
The loop does not spin, and an idle pair does not put off its wake-ups, so the targets of 1 ms, a third of the baseline and 5% of a core are all missed.

## The problem

Most of a round's cost is the same however few messages it has: the loop wakes, and then wakes the standby, the application and a packet thread. Short rounds are quick, and long ones are cheap.
So the two targets pull apart. We put the p99 first, because the workload `rated` limits it and had failed on noisy machines.

## Measured

The machine, the seeds and the commit are those of [packet-rings](packet-rings.md). The gathering was varied by hand. The first round was disturbed throughout.

| rated load | p50, ms | p99, ms | CPU a message, µs |
| --- | --- | --- | --- |
| `4f1461a` | 1.25 · 1.17 · 1.11 | 3.08 · 1.93 · 1.85 | 22.5 · 21.4 · 19.8 |
| gathering for 500 µs | 1.45 · 1.12 · 1.16 | 6.06 · 1.78 · 2.20 | 24.8 · 23.9 · 24.2 |
| **250 µs** | 1.11 · 0.86 · 0.90 | 2.92 · 1.43 · 1.57 | 27.2 · 26.3 · 26.3 |
| 250 µs, and spinning for 300 before each sleep | 0.88 · 0.77 · 0.82 | 3.61 · 1.45 · 1.60 | 32.1 · 31.6 · 32.0 |
| `--baseline`, at two thirds of the load | 0.45 · 0.42 · 0.35 | 9.8 · 40 · 12 | 41.2 · 40.9 · 40.5 |
| with `--cards`: `4f1461a` | 1.29 · 1.43 · 1.34 | 2.17 · 4.06 · 2.39 | 18.3 · 18.9 · 18.4 |
| **250 µs** | 1.36 · 1.24 · 1.33 | 6.31 · 2.24 · 2.15 | 21.6 · 21.6 · 22.6 |
| 250 µs, with rings | 1.20 · 1.18 · 1.19 | 2.46 · 2.03 · 2.63 | 19.2 · 18.9 · 19.2 |
| 1,000 µs, with rings | 1.72 · 1.80 · 1.66 | 3.02 · 3.82 · 2.85 | 12.9 · 12.6 · 12.6 |
| `--baseline` | 1.50 · 0.40 · 0.38 | 39 · 13 · 6.7 | 39.2 · 35.2 · 35.7 |

With `--cards` a message costs 0.55 to 0.63 of the baseline's, and the shorter gathering gains nothing that we can see. The last but one row reaches 0.33 to 0.36, but would fail `rated`.

**Spinning** came with 2bdda88 as `busy_poll`, and went again. On a faster host two single runs had a p99 of 0.80 and 0.85 ms, where sleeping had 1.03 to 1.55. But that did not repeat, and it keeps a core of each machine busy.

**A routine SACK's wait for company** [once saved 4 µs](more-load.md#a-peer-costs-and-not-a-packet). In four pairs of runs it now saved between -0.8 and 1.1. It stays because it [helps at a failover](peers-timers.md).

## An idle pair

With 2,000 associations and 20 messages a second, the busier gateway uses 17, 16 and 18% of a core. `4f1461a` used 12, 13 and 14%, before each peer was probed on its own.
Nothing spins. The loop wakes 1,500 to 2,000 times a second, and on these virtual machines each wake-up costs 70 to 110 µs with its work. These are single runs on another host:

| | % of a core |
| --- | --- |
| 2,000 associations | 16.1 |
| the same, with a heartbeat every 20 ms and not every 4 | 12.2 |
| 2 associations | 6.1 |
| the same, with a heartbeat every 20 ms | 3.5 |
| `--baseline`, with 2,000 associations | 12.2 |

So the pair's own heartbeats, the backup heartbeat threads and the application's pings already exceed 5%. The rest comes with the associations: their HEARTBEATs, of which those on the standby's paths cross the link twice, and the probes of each peer.
We had guessed that needless gathering was the cause, and input no longer gathers below 4,000 packets a second. That changed little.

Putting every wake-up off until the next heartbeat might come near 5%. We did not build it, because the first message after a quiet spell would wait up to 4 ms, and so would the news of the mate's death.
