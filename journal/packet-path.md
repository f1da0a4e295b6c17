# The packet path at 20,000 associations, and at rest

**Decision.** The loop no longer reads the bytes of packets that shards handle, the standby answers routine heartbeats alone, and dense memory is moved into huge pages.
Heartbeats leave in rounds and wait for a turn, so that they do not wake an idle loop. The figures for an idle pair and for the rated load's processor time are still missed.

All figures are from virtual machines with AMD EPYC cores. "Shared" marks one that had other work. The others had only the drill, but their host kept the cores waiting for 15 to 218 s in each run of 35 s, so they are noisy too.

## The problem

The core alone (`pair_speed`, 20,000 associations) took 5,560 instructions and 67 misses of a 2 MiB cache for each message. That profile is flat: copying has 13% of the instructions, the payloads' hashes 7%, and no function of ours much over 2%.
Most time goes where the engine prefetches, which pointed at the TLB. A cache line that another core has written costs 230 to 390 ns here.
An idle primary with 2,000 associations made 2,036 turns a second, for 2,100 heartbeats of the peers and 2,000 more that its standby relayed.

## What each change gained

| change | by itself |
| --- | --- |
| Huge pages, for the core alone, through jemalloc's `thp:always` (shared) | The primary went from 1,248, 1,419 and 1,247 ns a message to 997, 968 and 1,055. The standby went from 487, 570 and 486 to 382, 347 and 392. |
| The standby relays and keeps only heartbeats that would make a fact | 2,000 fewer relays a second at rest. A prototype gained 7% of the loop at 260,000 messages a second. It was not timed again. |
| Our heartbeats fall due every 25 ms, and lone heartbeats have a socket that does not wake a calm loop | With the row above, the idle loop wakes about 850 times a second, where it woke 1,570. They were not measured apart. |
| A shard's packets go to the sending threads by reference (`PacketList`), and their checksums are made in the shard | The loop no longer copies each twice. Not timed by itself. |
| The loop fetches only the headers of packets that it deals, and reports the commit load every 4 KiB | Not timed by itself. |
| Up to six I/O threads by default | Directly over IP at 300,000 messages a second, two packet threads were 87 and 80% busy, with the streams thread helping. Four were 64, 52, 48 and 38% busy. Four kept up in two runs of three, and two in one. |

The primary did nothing with an answered heartbeat but note that the peer uses that address, and its UDP port. The standby's copy shows whether either is news. Every heartbeat to the primary still does all its duties in recovery.

## How to get huge pages

| option | |
| --- | --- |
| `thp:always` | Whoever touches fresh memory waits while 2 MiB are found and cleared, [once for 54 ms](packet-io.md). Sparse memory is filled too. |
| A thread calls `MADV_COLLAPSE` on dense memory | A move took 6.5 ms at the median and up to 18, and holds up all who touch that memory. Nearly all of it is the virtual machine's host supplying the page. |
| **The same, after touching and freeing a huge page** | 1.3 to 1.7 ms at the median, and up to 8. It runs only under heavy load or with 5,000 associations, and never if the host's setting is `never`. |

## What lost

- **To skip the flush for a timer whose SACK has come** (18c509a6). We guessed that a fifth of all flushes were these. It saved 0.7% of the instructions and 2.6% of the misses, nothing that could be timed, and took an idle association to its limit of 3 KiB.
- **A standby that answers each heartbeat of its primary at once,** so that both wake less. It broke two tests of the pair's timing, and the idle primary still took 21% of a shared core. It was five lines, and was not committed.
- **Every routine SACK waits 25 ms.** At the rated load it saved nothing; see below.

These were tried on c5325af5 with three state threads, over UDP and without whole-program optimisation, by switches of a line or two. No run lost, repeated or reordered a message.

| three runs each | `ten=400`: p99, ms | `ten=600`: thousands carried a second, of 480 |
| --- | --- | --- |
| as it is | 3,263; 84; 133 | 322, 301, 363 |
| without huge pages | 1,661; 101; 1,086 | |
| four times as many packets may wait to be sent before the engine pauses | | 299, 325, 354 |
| that, and packets gather for 2 ms, for longer GSO batches | 169; 109; 111 | |
| every routine SACK waits 25 ms | 2,265; 110; 175 | |
| the last three together | | 307, 314, 307 |

**Our wrong guess** was that the pause left the sending threads idle, and so set the limit. None of these changed the threads' load. In the whole gateway even huge pages show only in the standby's loop, which was 2 to 4 points less busy.
Six I/O threads were not compared with four over UDP.

## The figures that are missed

| `tools/speed.py`, three runs | | must reach |
| --- | --- | --- |
| `idle`, % of a core | 21, 15, 20 | 10 |
| `rated,cards`, µs a message | 24.1, 25.5, 21.2 | |
| `rated,cards,baseline` | 40.2, 36.4, 35.0 | |
| their ratio | 0.60, 0.70, 0.61 | 0.45 |
| `rated,cards`, if input gathers for 1 ms | 22.2, 20.8, 19.9 | |
| `rated,cards`, if every routine SACK waits 25 ms | 24.4, 25.1, 24.5 | |

At the rated load three fifths of the time is the kernel's, and our own code has under a quarter. So no tuning of that could reach the ratio. Longer gathering does not reach it either, and would spend the p99 that `rated` limits.

An idle primary still sends 4,000 packets a second, since each heartbeat of an idle peer also draws [a COOKIE ACK](bug-peer-never-resends.md), and in the drill each answer wakes the peer at our expense.
With peers that send no heartbeats, the changes took it from 20 to 14% (shared; one run each). That rest is about 900 cold turns a second, of 110 µs each, mostly for the pair's own heartbeats every 4 ms.

Duplicates and window probes were not made cheaper. They already leave an association steady, and their cost is the kernel's, for the packet and its SACK.

The switches for the trials that gained nothing are in 91e3f2ab.
