# The link: TCP, or our own datagrams

**Decision.** The log is still a TLS stream, but it travels in UDP datagrams of our own. Their window shrinks for a loss only when that
loss looks like a full queue, so a bad cable costs round trips and not bandwidth. We chose this over CUBIC, BBR and eight TCP
connections, because it carried the rated log in every condition, and had the shortest tail under loss.

## The problem

Every output waits for the log's round trip. The rated log is 150 Mbit/s, and it cannot slow down. CUBIC gives up three tenths of its rate at every loss. So at 4f1461a
2% loss on a link of 1 ms left the pair unprotected, and so did 0.05% on one of 6 ms. The next crash then restarted all 2,000 associations.

We had built a datagram link once and rejected it; that story is [below](#the-first-attempt). Its tail was the best that we had seen, and its window was CUBIC's.

## What was built

| | |
| --- | --- |
| CUBIC | One TCP connection with a least timeout of 20 ms, as at 4f1461a. |
| BBR | The same, with a congestion control that ignores loss. |
| stripes | The stream dealt in pieces of two segments to eight CUBIC connections, so that a loss touches only one window. It is in 59c0f80. |
| datagrams | `src/transport`, from 47e2c6b. |

We did not try a QUIC library. Its congestion controls would be those of the first two rows again, and it would want its own TLS library.

The datagrams differ from the first attempt in three ways.

- **They carry TLS records,** where the first attempt sealed each datagram itself. So there is no cryptography of our own, and bulk is sealed 16 KB at a time.
  The header is in clear, as TCP's is, with a token that the TLS session exports.
- **The kernel times each arrival,** and an acknowledgement says how long it was held. So the round trip is the network's, however busy the two loops are.
- **A loss counts as congestion only if** a queue has stood for 10 ms, or three datagrams in a row were lost, or more than 8% are.
  The window then behaves as Reno's does. Otherwise it grows by a quarter or more in each round trip. (Those limits have since been made to [follow what the cable loses](bad-cable.md).)

## Loss and distance

`tests/link/measure.py` sends a batch every 0.5 ms at 150 Mbit/s between two namespaces, and times each until its answer. Frames are lost
each way. Each cell is one run of 4 s: the median, p99 and worst in ms, or the rate that got through where that was too little.

| round trip, ms | loss | CUBIC | BBR | stripes | datagrams |
| --- | --- | --- | --- | --- | --- |
| 0.1 | 0% | 0.1, 0.2, 0.5 | 0.2, 0.3, 1.5 | 0.2, 0.3, 0.9 | 0.2, 0.3, 1.3 |
| 0.1 | 0.1% | 0.2, 0.6, 4.5 | 0.2, 0.3, 1.9 | 0.2, 1.8, 7.7 | 0.2, 0.4, 3.2 |
| 0.1 | 1% | 0.4, 28.8, 35.4 | 0.2, 10.7, 31.6 | 0.7, 54.0, 70.3 | 0.2, 0.8, 2.3 |
| 0.1 | 2% | 8.5, 85.9, 100.4 | 0.2, 24.9, 35.3 | 115.3, 221.6, 233.2 | 0.2, 0.9, 4.2 |
| 1 | 0% | 1.4, 1.5, 3.2 | 1.4, 1.5, 1.9 | 1.4, 2.0, 3.9 | 1.4, 1.5, 4.2 |
| 1 | 0.1% | 1.4, 10.6, 15.6 | 1.4, 3.0, 3.7 | 1.4, 3.2, 4.9 | 1.3, 2.6, 4.6 |
| 1 | 1% | 66 Mbit/s | 1.4, 3.7, 6.6 | 2.1, 35.5, 44.5 | 1.3, 3.1, 4.8 |
| 1 | 2% | 40 Mbit/s | 1.7, 4.7, 7.1 | 78.5, 262.7, 276.4 | 1.4, 3.7, 6.6 |
| 6 | 0% | 6.3, 6.4, 7.0 | 6.4, 6.5, 8.2 | 6.4, 8.0, 11.0 | 6.4, 6.5, 11.4 |
| 6 | 0.1% | 59 Mbit/s | 6.4, 12.8, 14.7 | 6.4, 30.8, 41.7 | 6.3, 12.4, 15.3 |
| 6 | 1% | 18 Mbit/s | 10.0, 20.7, 30.5 | 97 Mbit/s | 9.1, 16.0, 25.6 |
| 6 | 2% | 11 Mbit/s | 12.3, 23.5, 34.4 | 52 Mbit/s | 10.9, 18.4, 19.6 |
| 20 | 0% | 20.4, 20.5, 22.2 | 20.4, 20.5, 22.0 | 20.4, 35.0, 37.6 | 20.4, 20.5, 23.1 |
| 20 | 0.1% | 25 Mbit/s | 20.4, 46.4, 48.4 | 108 Mbit/s | 20.4, 40.6, 42.6 |
| 20 | 1% | 6 Mbit/s | 37.4, 58.9, 72.2 | 36 Mbit/s | 36.5, 57.4, 62.0 |
| 20 | 2% | 3 Mbit/s | 40.5, 69.8, 84.7 | 24 Mbit/s | 39.1, 60.8, 66.6 |

**BBR was closer than we had guessed.** From 1 ms on it is nearly as good. It lost for three reasons. On a short link a lost tail waits for TCP's timer, which is the 11 to 25 ms in
the first rows, and would be 200 ms before Linux 6.15. Every ten seconds it [all but stops for 200 ms](late-standby.md), which runs of 4 s do not show. And it starves its neighbours, or they starve it.

**Stripes were worse than we had guessed.** Eight windows give about five times the rate. But each connection is then so thinly used that its losses are tails, and the stream waits for the slowest.

**A segment that is sent again goes twice,** on a link of over 2 ms that shows no congestion. The table is from before that, and its runs are too short to show it. In 30 s of virtual time at
20 ms and 2%, it cut the p99 of the one-way delay from 51 to 31 ms and the worst from 72 to 52, for 2% more bytes.

## Sharing a network

Beside one greedy CUBIC flow on 300 Mbit/s. Each cell is the Mbit/s of the log, then of that flow, in one run of 4 s.

| round trip, ms | queue, ms | the log wants | CUBIC | BBR | stripes | datagrams |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1 | 1 | 150 | 146 : 140 | 151 : 133 | 150 : 135 | 149 : 135 |
| 0.1 | 1 | greedy | 139 : 147 | 242 : 45 | 192 : 93 | 182 : 102 |
| 0.1 | 10 | 150 | 116 : 169 | 49 : 235 | 149 : 136 | 134 : 150 |
| 0.1 | 10 | greedy | 175 : 111 | 24 : 262 | 230 : 56 | 170 : 114 |
| 1 | 1 | 150 | 141 : 144 | 150 : 132 | 150 : 134 | 151 : 131 |
| 1 | 1 | greedy | 137 : 147 | 259 : 27 | 231 : 53 | 207 : 76 |
| 6 | 10 | 150 | 148 : 137 | 149 : 136 | 150 : 135 | 149 : 134 |
| 6 | 10 | greedy | 152 : 134 | 277 : 9 | 204 : 79 | 243 : 39 |
| 20 | 20 | 150 | 107 : 178 | 150 : 113 | 109 : 180 | 153 : 132 |
| 20 | 20 | greedy | 179 : 106 | 234 : 50 | 100 : 190 | 268 : 11 |

At the rated load the datagrams take what they need and leave the rest. **When greedy they starved TCP,** which we had not expected of a window that backs off as Reno does. Our reading is that
TCP takes seconds to regain what it gives up, the queue empties meanwhile, and we took that for a calm network. So on the management network the window now stays at Reno's pace for 4 s after any
congestion. In runs of 20 s, the three greedy rows from 1 ms on then came to 206 : 78, 156 : 129 and 222 : 63. Without that rule they were 194 : 91, 197 : 88 and 251 : 33. The link itself is ours alone, and keeps the bolder window.

## On a clean link

| Mbit/s offered | CUBIC: Mbit/s, sender's CPU seconds | datagrams |
| --- | --- | --- |
| 150 | 151, 0.99 | 150, 0.85 |
| 2,000 | 2,004, 0.91 | 2,007, 1.34 |
| all that will go | 18,180, 4.7 | 21,063, 5.0 |

Those are runs of 5 s over a veth, without TLS, where both have segmentation offload. We have not measured a real card. In the drill, 47e2c6b and its parent took turns on 16 cores of a shared machine, with three seeds:

| messages/s each way | | CPU a message, µs | p99 in the worse direction, ms |
| --- | --- | --- | --- |
| 30,000 | TCP | 24.6, 22.8, 21.5 | 4.3, 5.7, 4.2 |
| | datagrams | 25.6, 22.2, 21.8 | 4.3, 5.2, 5.8 |
| 200,000 | TCP | 5.39, 5.31, 5.17 | 1,200, 238, 627 |
| | datagrams | 5.44, 5.30, 5.33 | 937, 1,409, 570 |

At 200,000 both were saturated, so the waits separate nothing. The CPU is within 3%.

## In the drill, under loss

At the rated load on a link of 1 ms, the p99 was 7.4, 8.0 and 7.3 ms without loss, and 10.6, 9.3 and 8.1 with 1% (47e2c6b, 15 s, the same 16 cores). So 1% adds 0.8 to 3.1 ms.
On a machine of 8 cores, which the drill's own programs crowd, two such pairs of runs were 14 and 31 ms against 27 and 30, and show nothing.

A pair 20 ms apart, at the rated load with 0.1% loss, was never unprotected in two runs of ten minutes. The medians were 29 and 28 ms, the p99 68 and 67, and the worst 328 and 665.
With 2% loss at that distance, a switchover, a cut and two crashes lost nothing. The worst stalls were 1.2 and 1.8 s, and 3.7 s in one run before repeats went twice.

On a machine of 32 cores with a load average of 30 to 46 from other work, four runs of twelve of the acceptance workloads failed on their longest wait. None lost a message or the standby to the link. In `lossy-link` (seed 9522) the wait was 2.6 s, five seconds after the takeover,
when no link was in use. In `two-sites` (9523) it was 2.3 s, and the gateway's helper threads stood still for 200 ms seven times. In `wide-area` (9521 and 9523) it was 2.1 s against a limit of 2, both times just after the paused primary had returned. That was [traced later](forgotten-holes.md#a-wait-that-only-looked-like-one-late-answers-to-heartbeats), and was not the link. On a machine of their own, the four workloads then passed three more seeds each.

## What went wrong

- **One bad sample closed the window for seconds.** `lossy-link` failed with seed 7302: the log fell to 60 Mbit/s, which is the least window, while the round trip stayed at 1.2 ms. We had feared a noisy host, and that was not it.
  The kernel stamps arrivals by the wall clock, and we read our own clock first and the wall clock second. A thread that is held up between the two makes a round trip seem too short. That sample becomes the floor, every later one
  looks like a queue, and every loss counts. We did not catch the sample itself, but nothing else that we know of fits. Now the clocks are read the other way round, a floor needs two samples, and on the link itself delay alone never takes the window below
  what twice the rated log needs.
- **A queue of 1 ms overflowed unnoticed,** when only 2 ms counted as standing: 28% of what was sent was lost. Hence the smaller threshold and the rule of 8%.
- **A snapshot crawled on a long link that lost 1%.** Its pacer took the wait for a repeat to be a queue. A wiped mate took 11.5 s to return with about 100 MB held, and takes 1.8 s now that the pacer allows two round trips for loss.
- **A goodbye never arrived.** The simulator showed a FIN that always overtook the last datagram, so that a mate never learnt why it was dismissed. An end that closes now sends what is unacknowledged over the TCP connection.
- **The first measurement of sharing was wrong.** The shaper stood behind the user-space wire, which then blocked and queued 140 ms where we meant 10.

## Distance and the lease

A lease of 20 ms runs from when its holder sent the heartbeat that the mate echoes. With both networks 20 ms long it had run out when it arrived. The grantor now adds the least recent round trip, less one heartbeat's interval (`pair/distance.h`).
That is safe for any length, since the grantor itself waits out what it has granted. It goes by the faster network, so that a distant management network does not slow the takeovers of a pair with a cable.

## Measuring the capacity

A log that uses a tenth of the link shows nothing of the rest, and a card's speed says nothing of a shaper. So each end sends a burst of padding every ten seconds, and the other times its second half.
Bursts grow until that half takes 1 ms. On the drill's cap of 250 Mbit/s, which carried about 236 Mbit/s of the log, it read 212. On a cap of 300 it read about 290.

## The first attempt

What follows was written when the link was TCP under BBR, and when a loss of 1% was thought to mean a broken cable.

**Both were built.** The datagram link is in 09e3516 (`link.datagram_port`), about 440 lines. The TLS handshake still
authenticated the mate, and exported the session's keys. Then came AES-256-GCM over UDP with segmentation offload, a new
number for every packet as in QUIC, a bitmap of arrivals, retransmission as soon as a later packet was acknowledged, a
probe after about half a millisecond, and a window that fell to 0.7 at a loss. The 23 small drills that were tried passed on it.

### One commit at a time

A batch out and 24 bytes back, with both ends on one thread and frames lost at random in the kernel (e04c838). The range of
three runs of 3,000 commits (200 for the largest), in milliseconds:

| batch | loss | | TLS | datagrams |
| --- | --- | --- | --- | --- |
| 3 KB | none | median | 0.025 to 0.028 | 0.023 to 0.026 |
| 256 KiB | none | median | **0.32 to 0.37** | 0.47 to 0.54 |
| 3 KB | 0.1% | p99.9 | 27 to 29 | **0.5 to 1.0** |
| 3 KB | 1% | p99 | 31 | **0.5** |
| 256 KiB | 1% | p99 | 29 to 33 | **2.2 to 7.6** |

So datagrams mend a lost tail some fifty times sooner, and cost half as much again in bulk: presumably because they are
sealed 1.4 KB at a time, and TLS's records 16 KB.

### In the drill, on a crowded machine

Runs of 8 s, the two kinds in turn, with `link_loss_percent` each way. The machine was shared and overloaded, so that the
messages' own p99 varied tenfold between runs of one setting and separates nothing. The table has the primary's commit
histogram instead, one figure for each run, of 9,000 to 25,000 commits.

| messages/s each way | loss | mean commit, ms: TLS | datagrams | commits over 25 ms: TLS | datagrams |
| --- | --- | --- | --- | --- | --- |
| 30,000 | none | 0.28, 0.19 | 0.28, 0.20 | 0, 0 | 0, 0 |
| 10,000 | none | 0.21, 0.18 | 0.21, 0.20 | 0, 0 | 0, 0 |
| 10,000 | 0.1% | 0.21, 0.23 | 0.23, 0.19 | 0, 0 | 1, 0 |
| 500 | 1% | 0.21, 0.22 | 0.20, 0.22 | 4, 0 | 0, 0 |
| 10,000 | 1% | 0.35, 0.23 | 0.22, 0.30 | 17, 10 | 0, 23 |
| 30,000 | 1% | 0.31, 0.27, 0.37, 0.50 | **1.44**, 0.25, **0.91**, **1.08** | 5, 10, 16, 8 | **186**, 0, **115**, **155** |
| the same, with the window's floor at 128 segments and not 8 | 1% | 0.33, 0.42, 0.44 | 0.33, 0.35, 0.43 | 8, 9, 2 | 0, 2, 0 |

No run lost a message or had a takeover. The standby was dropped and caught up again in one run of each kind, both at 1%.
CPU a message at rated load without loss was 25.8 and 29.8 µs with TLS, and 27.0 and 30.3 µs with datagrams.

**We expected datagrams to win under loss, and here they did not.** Two things were wrong with that guess.

- On a busy link the lost frame is rarely the last in flight (the *tail*). The next batch follows within a fraction of a
  millisecond, and shows TCP the gap.
- At rated load our own congestion control was the bottleneck, as the last row shows. The likely reason is that a window in user space
  opens only once in each turn of a busy loop, while the kernel answers each acknowledgement as it comes. The floor that cures it is 180 KB,
  which is as good as no congestion control, and the link may fall back to the management network, where others live.

**The first instrument was wrong too.** It lost frames in the drill's user-space wire, which has to wait for a core like
any process. There 0.1% loss looked worse than 1%, and those runs are left out. Frames are now dropped by a rule in the switch.

### Again, on machines of its own

The messages' own waits could not be read above, so e04c838 (the window's floor at 8) was run again on 8-core virtual machines
that ran nothing else (their hosts were shared, and differed in speed). Each run is 30 s with 2,000 associations and every message judged. The two kinds took turns on one
machine, with three fresh seeds for each pair of rows. "Skewed" is 45,000 messages/s each way of 64 to 1,000 bytes, with a Zipf
exponent of 1.2, which puts 10,000 a second on one association. (A trial at 60,000 had a p99 of 46 and 74 ms without loss, so we went no higher.)
Waits are from due to delivered, in the worse direction, and a run has 34,000 to 70,000 commits.

| | | p99, ms | worst, ms | mean commit, ms | commits over 25 ms | CPU a message, µs |
| --- | --- | --- | --- | --- | --- | --- |
| rated, no loss | TLS | 3.9, 5.7, 6.6 | 12, 19, 25 | 0.34, 0.25, 0.23 | 0, 0, 0 | 21.2, 22.6, 22.6 |
| | datagrams | 4.8, 4.6, 4.6 | 13, 12, 18 | 0.34, 0.32, 0.29 | 0, 0, 0 | 20.9, 21.6, 21.4 |
| rated, 0.1% | TLS | 5.6, 5.5, 8.2 | 16, 14, 29 | 0.33, 0.47, 0.31 | 0, 0, 0 | 23.5, 21.5, 23.7 |
| | datagrams | 7.1, 5.5, 6.2 | 26, 24, 19 | 0.33, 0.31, 0.33 | 0, 0, 0 | 23.4, 22.9, 22.7 |
| rated, 1% | TLS | 66, 44, 25 | 232, 222, 199 | 0.38, 0.37, 0.33 | 26, 32, 24 | 23.6, 23.0, 23.0 |
| | datagrams | 7.0, 7.0, 7.7 | 18, 17, 19 | 0.61, 0.61, 0.50 | 0, 0, 0 | 21.1, 21.5, 22.3 |
| rated, 1%, a slower machine | TLS | 25, 83, 28 | 67, 259, 180 | 0.34, 0.38, 0.32 | 24, 29, 22 | 26.0, 25.6, 25.9 |
| | datagrams | 36, 23, 95 | 113, 55, 167 | 0.47, 0.45, 1.06 | 108, 35, 539 | 25.5, 24.8, 25.8 |
| skewed, no loss | TLS | 8.2, 10, 9.5 | 44, 28, 36 | 0.43, 0.23, 0.31 | 0, 0, 0 | 14.4, 16.2, 15.7 |
| | datagrams | 9.3, 11, 8.5 | 34, 36, 30 | 0.25, 0.25, 0.30 | 0, 0, 0 | 15.9, 16.0, 15.7 |
| skewed, 1% | TLS | 21, 21, 28 | 148, 55, 208 | 0.46, 0.40, 0.38 | 24, 21, 20 | 15.6, 15.7, 15.6 |
| | datagrams | 408, 126, 192 | 833, 580, 314 | 14.01, 8.27, 12.73 | 9,439; 3,526; 6,684 | 14.9, 14.7, 14.6 |

On the slower machine the judge found the load generator to be the limit in four runs of six, so those rows say little.
Through `card-failure`, without loss and on a third machine, all six runs passed: the worst stall was 723, 749 and 720 ms with
TLS and 699, 721 and 734 ms with datagrams, and takeovers took 44 to 51 and 42 to 47 ms.

No run lost, repeated or reordered a message, or had a takeover that it did not ask for. Every rated run in the table missed `rated`'s
p99 of 3 ms: the peers, both gateways and the application share the eight cores. At rated load and 1%, TLS also
dropped its standby as too slow in three runs of six, and those three also missed its 200 ms for the worst wait. Datagrams never dropped it.

**This corrects the section before.** At rated load and 1% loss, datagrams do win, when the machine has time to spare: a p99 of 7 ms
against 25 to 66, and a worst wait twelve times shorter. Tails are rare, but one a second is enough to set the p99. With half as much
load again the order reverses, and datagrams have six to twenty times TLS's p99. That fits the window's fault found above. The
higher floor was not run again. Up to 0.1% there is still no difference, in waits or in CPU time.

The later code (28eef34, TLS only), on the first machine at rated load: a p99 of 2.9, 3.5 and 4.3 ms without loss; at 1%, of 5.0,
20 and 7.7 ms, with worst waits of 42, 184 and 54 ms.

### The decision then: TCP stays

Up to 0.1% loss the drill cannot tell the two apart, and a dedicated cable that loses more is broken. At 1% each wins
at one load, and TLS is the one that does not get worse as the load grows. It is cheaper in
bulk, on the one thread that limits the highest load. It also spares us a transport protocol and a use of cryptography of our own.

**What this leaves.** A link that loses 1% stalls every association for up to a quarter of a second, and now and then costs
the standby for about a second. A lost tail costs about 30 ms, and that only because the link asks for a 20 ms minimum
timeout, which needs Linux 6.15. On an older kernel TCP's minimum is 200 ms, longer than `slow_standby_ms`, so we expect a
lost tail to drop the standby for a moment. `rto_min` on the link's route should do the same there. Neither was measured. (A
late log has since been given 250 ms, which outlasts one such timeout, and the link no longer uses BBR, under which all this was measured: [loss now costs more](late-standby.md).) If
lossy links prove common, the datagram link is the remedy, once its window is mended.
