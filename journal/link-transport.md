# The link: a TLS stream, or our own datagrams

**Problem.** Every output waits for the log's round trip, so one lost frame on the link holds up every association until
it is sent again. If it was the last in flight, TCP finds out only by a timer.

**Both were built.** The datagram link is in 09e3516 (`link.datagram_port`), about 440 lines. The TLS handshake still
authenticated the mate, and exported the session's keys. Then came AES-256-GCM over UDP with segmentation offload, a new
number for every packet as in QUIC, a bitmap of arrivals, retransmission as soon as a later packet was acknowledged, a
probe after about half a millisecond, and a window that fell to 0.7 at a loss. The 23 small drills that were tried passed on it.

## One commit at a time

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

## In the drill, on a crowded machine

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

## Again, on machines of its own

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

## Decision: TLS stays

Up to 0.1% loss the drill cannot tell the two apart, and a dedicated cable that loses more is broken. At 1% each wins
at one load, and TLS is the one that does not get worse as the load grows. It is cheaper in
bulk, on the one thread that limits the highest load. It also spares us a transport protocol and a use of cryptography of our own.

**What this leaves.** A link that loses 1% stalls every association for up to a quarter of a second, and now and then costs
the standby for about a second. A lost tail costs about 30 ms, and that only because the link asks for a 20 ms minimum
timeout, which needs Linux 6.15. On an older kernel TCP's minimum is 200 ms, longer than `slow_standby_ms`, so we expect a
lost tail to drop the standby for a moment. `rto_min` on the link's route should do the same there. Neither was measured. (A
late log has since been given 250 ms, which outlasts one such timeout, and the link no longer uses BBR, under which all this was measured: [loss now costs more](late-standby.md).) If
lossy links prove common, the datagram link is the remedy, once its window is mended.
