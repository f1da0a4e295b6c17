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

## In the drill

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

**We expected datagrams to win under loss, and they did not.** Two things were wrong with that guess.

- A working link rarely has a tail. The next batch follows within a fraction of a millisecond, and shows TCP the gap.
- At rated load our own congestion control was the bottleneck, as the last row shows. The likely reason is that a window in user space
  opens only once in each turn of a busy loop, while the kernel answers each acknowledgement as it comes. The floor that cures it is 180 KB,
  which is as good as no congestion control, and the link may fall back to the management network, where others live.

**The first instrument was wrong too.** It lost frames in the drill's user-space wire, which has to wait for a core like
any process. There 0.1% loss looked worse than 1%, and those runs are left out. Frames are now dropped by a rule in the switch.

## Decision: TLS stays

Up to 0.1% loss the drill cannot tell the two apart, and a dedicated cable that loses more is broken. TLS is cheaper in
bulk, on the one thread that limits the highest load. It also spares us a transport protocol and a use of cryptography of our own.

**What this leaves.** A lost tail costs about 30 ms, and that only because the link asks for a 20 ms minimum timeout, which needs Linux
6.15. On an older kernel TCP's minimum is 200 ms, longer than `slow_standby_ms`, so we expect a lost tail to drop the standby for a
moment. `rto_min` on the link's route should do the same there. Neither was measured. If lossy links prove common, the
datagram link is the remedy, once its window is mended.
