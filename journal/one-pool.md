# One pool of threads

**Decision.** The gateway has one thread for each core, and any of them runs a shard, sends or reads packets, or serves a busy connection. No descriptor wakes a worker: busy sockets are read at common ticks.
Under a light load the loop does it all itself.

## The problem

There were four kinds of thread, each with its own rule for waking and helping: `shards`, `packets`, `streams` and `clients`. Six cores had nine threads, and yet two cores idled at saturation.
The shards slept while the loop worked alone, and the others displaced them in the fork. A wake-up costs each side 11 to 14 µs.

## The design

- A *job* is a send queue, a socket's reader or a lent connection. It runs in steps of about 100 µs, on one thread at a time, and says when it is next due.
- Each has a *patience*. Until that has run out, a fork goes first and nobody is woken for it. This one number replaces the estimates of what a packet costs.
- A fork wakes as many workers as its recent tasks were worth.
- A connection is taken back at once, between two steps. So a stream needs no states of custody, no eventfd, and only one way to be read.
- A worker tells the loop of input by `Watch::Ring`, which makes a system call only if the loop sleeps and heeds it.

## Rounds

Under load the loop takes packets and requests only in *rounds*, and hears the mate and the disk in between. Two things used to undo that. A timer that was due ended the gathering at once.
And each acknowledgement made a whole turn, which flushed the engine: a second fork, a second batch for the link and both disks, and fewer messages in a packet. A turn between rounds now only releases output.

The rated load with cards, on a quiet EPYC without whole-program optimisation, one run each:

| a round every | between rounds | p50, ms | p99 | µs a message |
| --- | --- | --- | --- | --- |
| 250 µs, or at any timer | whole turns | 3.4 | 7.5 | 20.6 |
| 700 µs | whole turns | 3.2 | 5.9 | 19.5 |
| 1,000 µs | whole turns | 3.4 | 6.0 | 18.4 |
| 1,400 µs | whole turns | 4.2 | 7.5 | 19.3 |
| 700 µs | deaf | 3.8 | 6.9 | 18.9 |
| 1,000 µs | deaf | 4.0 | 6.8 | 16.8 |

A deaf loop is the cheapest, but its output waits a round longer. At 400,000 messages/s, rounds of 1.5 ms in place of 0.5 took the p99 from 133 to 60 ms, and saved no time.

## What failed, and wrong guesses

- **Workers that spin for 20 µs before they sleep.** Work comes at ticks and at forks, and hardly ever within that time. It was a quarter of the time of the standby's workers, and was removed.
- **Jobs that go before a fork once their patience has run out.** At saturation a round takes 3 to 4 ms, so every job was overdue. Only 2.5 to 3.4 threads of six were in the fork, and the others had nothing to do while the loop worked alone.
- **A fixed 300 µs of sending by the loop.** At the rated load that kept it 95% busy. It now sends only until the next round is due.
- We expected gathering to take the rated load to 10 µs. With rounds of 2 ms it still took 13.8, since there a message has nearly a packet of its own each way, and its association is cold.

## TLS and the streams' copies

At 400,000 messages/s the streams took 72% of a core on the primary, of 415% in all.

| | % of a core |
| --- | --- |
| AES-GCM, at 2.3 to 3 GB/s | 12.6 |
| the rest of OpenSSL 3.0: about 3 µs a record, and three copies | 16 |
| the applications' TCP, half of it the other end's stack | 15 |
| the link's UDP, and its segments | 12.6 |
| decoding requests, and writing deliveries | 14 |

A record layer of our own would save about 15, or 4% of the whole. It was not built, because it would take key updates and alerts from a well-kept library.

## At saturation

These are single runs of `ten-pairs` with cards on a shared Xeon, without whole-program optimisation, and only those in which the hypervisor took under 3%. Times are milliseconds in each second, on the primary's six cores.

| offered, thousands/s | forks | in the fork | of that, waiting at the join | tasks | jobs | sleeps | p50, ms | µs a message |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 400 | 615 | 291 | 53 | 1,144 | 1,710 | 4,900 | 10.5 | 9.2 |
| 500 | 608 | 289 | 57 | 1,209 | 1,699 | 4,900 | 10.7 | 7.9 |
| 600 | 582 | 394 | 81 | 1,480 | 2,128 | 3,100 | 15.5 | 7.9 |
| 900, of which it carried about 830 | 384 | 533 | 132 | 2,101 | 2,418 | 1,200 | overloaded | 6.0 |

The limit is the critical path, which is the loop's own work and the fork. In the last row that is about 400 + 533, and a fork with no tail would take 350. So the next steps are these.

- **The tail of the fork.** With six shards the loop waited at the join for 183 of 571 ms, and with twelve for 81 of 363, both while 15% was stolen. More shards than sixteen, or the longest first, were not tried.
- **The loop's own work** was 43% of a core at 400,000/s, or 1.07 µs a message. Half of that grows with the load: requests 9, the join 4, the log 5 and deliveries 3. The rest is the checks, the heartbeats and 1,800 turns.
- **A stolen core stops the fork.** While the hypervisor took 15%, the same pair carried only 420,000 to 440,000.

Most of the wait below saturation is the commit, at 3.5 to 6 ms, and the 3.5 ms for which output lingers. Input waited under 0.5 ms. The p99 followed the disk, which others shared.
The wait for the pool was first taken from each reader's last read, so the socket of heartbeats, which is read every 3 ms, always added 1.7 ms. It is now the lateness of the job.

## The idle pair

With 2,000 associations and 16 workers, the primary took 21% of a core, and with 40 workers 29%. An idle worker now pings 40 times a second and not 100.
On another machine two runs with 16 then took 12% and, under the profiler, 18%. Four with 40 took 14 to 17%. Without workers it is 9%, as before. The target of 7% is missed.

Each wake-up runs cold code, and costs 150 to 200 µs where a warm turn costs 25. This is the run under the profiler, in percent of a core:

| | |
| --- | --- |
| sending and reading heartbeats, and the threads that repeat them | 4.0 |
| probes, and the walks of the checks | 2.7 |
| pings and `Role`s | 2.6 |
| sleeping and waking | 1.1 |
| the rest of 800 turns, of which no part is above 1 | 7 |

A turn is not needed for a ping or a heartbeat that says nothing new. To skip those would save about 4, and leave 8 to 10. Less than that needs fewer heartbeats than one in 4 ms, which the takeover's time rests on.

## Hangs and neighbours

A worker that stays in one step for 200 ms is a hang. So is a call that no worker answers for that long, though the loop does their jobs meanwhile.
The rig's `threads` then found that a standby which stands still went on saying `protected`. That was possible before, but its packet threads were seldom woken. It now gives no status, like a loop that hangs.

With a busy loop on each of four cores that both gateways and the rig shared, 280 s at 8,000 messages/s had no takeover, and a worst stall of 684 ms. Nor had six runs of 5 s with every core or every third core taken.
Thirty minutes were not run. In the rig's `neighbours`, where both gateways share one core with two busy loops, a starved primary switched over in three faults of eleven. That was not compared with the former threads.
One idle run of five with 40 workers, and each gateway bound to one core, ended in a second epoch. Its logs were not kept.
