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
