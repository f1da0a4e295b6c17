# A takeover and a rejoin at the highest load

**Decision.** A returning mate gets its address only once it has the snapshot. The takeover's sweep goes by the latest traffic for up to 32,768 associations, and keeps its pace through long turns.
A system call that may have outlasted the lease is repeated. The worst wait of a power cut is then set by two of the peer's timeouts, about 240 ms.

The drills are `tools/speed.py ten=N,cut` with 20,000 associations and six cores a gateway, on a machine that was compiling meanwhile. Each figure is one run.
Both WALs were in memory, because that machine's one disk takes only 400 to 550 MB/s, and stalled for 200 ms beside the builds. `tools/timeline.py --step 10` shows the rows.

## Where the time goes

At 500,000 messages a second, in ms from the cut:

| until | what happens |
| --- | --- |
| 21 | The silence, and the swap. |
| 28 | The first turn, of 3.5 ms, and the first sync. The first DATA leaves. |
| 60 | The applications resend. Turns take 3 to 8 ms, since each association is built when it is first needed. |
| 180 | The successor sends as fast as it can, 400,000 to 580,000 packets a second against 320,000. The outbound backlog ends. |
| 245 | The last peers resend what they lost in the silence. |

The last row is the floor. A quiet peer's timer restarts at each SACK that acknowledges something new. If our first comes just before its timeout of 120 ms, the chunk that it has lost waits for a second one.

## What we found

| what showed | cause | change |
| --- | --- | --- |
| In a rejoin at 400,000 a second the peers resent 20,000 chunks, and the median wait was 140 ms for 150 ms. The worst, 470 ms, was twice that of the cut. | The mate had its address as soon as it was linked. Without the images it took every packet for a stranger's. | It waits for the snapshot. A rejoin at 500,000 then had 91 resent chunks and a p99 of 15 ms. |
| Some 30 outbound messages of one or two peers were never on the wire, and waited up to 750 ms for our timeout. | Inferred from their coming in one burst for one peer, as a `sendmmsg` has them: the lease lapsed during the call, and the fence dropped them without an error. | The call is repeated if the lease had run out by its end. |
| A few quiet associations had nothing outbound until 0.8 to 1.0 s. | By reading: the 4,096 that were swept first are 7 ms of this load, and the others went by id. A node that was behind took 8 in each *turn*, and not in each millisecond. | The order and the pace above. One with DATA to send goes at the full pace, even while the node is behind. |
| 25,000 more lone SACKs than usual in the first 300 ms | Each association repeated its first SACK after 80 ms. | Not if its peer's DATA has come meanwhile. We did not measure that by itself. |

We first lent the address only to a standby that was in sync. In one simulated storm on a thin link, of 160, the mate then never was admitted. We blamed that rule, and were wrong: the change had only redrawn the seed, and another showed the same.
The policy stopped the peers at a backlog of 128 KiB, its least limit. That was 190 ms of the link, and admission needs 75. For a mate that awaits admission the gauge now counts the delay too, and that seed's mate is in after 0.6 s.

## The bytes

A message of 249 bytes puts about 400 in the WAL at 300,000 a second, before the sectors' stamps add 4%.

| | bytes a message |
| --- | --- |
| the heads of `MessageReceived` and `SendQueued` | 36 |
| `HorizonMoved` and `SendsAcknowledged` | 17 |
| commits, nearly all of it the drill's own checkpoints | 56 |
| snapshots and signposts, or a third of that once the slack is fourfold | 50 |

Variable-length integers in those four facts would save 27 bytes, or 7% (computed). That needs a second encoding of each for as long as an earlier release can pair, so we left it.

## What stands in the way

**At 600,000 a second the cut is borne, and the rejoin is not.** In two runs the cut's worst waits were about 400 ms, and the rejoin's 1,570 and 650.

- **The return of the address.** For 120 ms after it the peers resent a third of their chunks, 15,000 in all, which the run at 500,000 did not show. In the second run the mate's `packets_shed` was 6,627, all from those first moments.
  `Link::HasRoom` lets 2 MiB of relays wait, which is 20 ms of this load, and the link's window in that direction has never been used (inferred). The busiest associations then stay behind for a second.
  **This is the next thing to mend:** state that limit as a time, or keep what does not fit in `missed_`, or start the window wider. A larger fixed limit would hold up the acknowledgements on a thin link.
- **A second later all packets go through the mate, both ways,** and in the first run the primary was overloaded again for 0.7 s.
- **Sending.** A successor needs half as many packets again as in the steady state for 200 ms. At a load that fills the cores it cannot catch up.
- **The successor begins with the pace of an idle node,** and reaches that of a heavy load after 40 to 65 ms. It could inherit the rate of the log.
- **Any other loss of outbound DATA** on a quiet association costs our timeout, which is 300 ms at least, and was 700 ms on a node that was behind.
- **The manifest's sync is still on the commit path,** once in 4 MiB. To write it beside the file's first sync would let a power cut invent a loss, and to write it later leaves a loss untold: see [wal-manifest](wal-manifest.md).
  One way out is to name the next file of the stock in each file's last parity, so that a full file is the evidence for its successor.
