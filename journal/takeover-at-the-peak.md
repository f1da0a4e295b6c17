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

## The tail, chunk by chunk

`tools/stragglers.py` prints the worst wait of each 100 ms, and all chunks of the associations that waited longest. It showed four causes, and none was a loss that we had guessed.

| what showed | cause | change |
| --- | --- | --- |
| A quiet association's send left at 583 ms. Its capture had an old chunk at 379, the peer's SACK at 380, and nothing between. | The successor's probe. Peers delay their SACKs for 200 ms, so two in three associations have a chunk outstanding at the cut. Each waited for a round trip, and that takes 100 to 200 ms through a node with a backlog. | With adoption the successor sends a whole window, and inherits its size, as it did with shadowing. |
| A send that was accepted before the cut first left at 345 ms. | The sweep went by the latest fact, and needless probes were ahead of it. | Unsent messages go first, then what the log's last 35 ms touched. The rest yields to a backlog. |
| A chunk that a `tuned` peer had lost at 21 ms came again at 440. Our unasked SACK had reached it at 138. | That SACK started the peer's timer again. It was also a round trip of 170 ms, which made the timeout 300. Left alone, the peer would have resent at about 150. | With adoption no unasked SACK leaves later than 30 ms into the takeover, but for the last repeat after a second. |
| A second after each rejoin every association waited 400 to 850 ms, and the primary said that the link was the limit. | DATA [keeps its source address](one-source-address.md), so all of it crossed the link, in the log's one stream. | Under a heavy load it leaves from the primary, with the mate's address. `link::Emits` has gone; 29c8aafb is the last commit with it. |

To send through the standby looked like a gain, since it takes a third of the primary's work to a machine that is 70% idle. But one thread encrypts the link, and one decodes it. The commits then wait behind the packets, and the policy takes that for a full link.

The standby's relays may now fill as much of the link's queue as the log brought in its last 35 ms, if that is over 2 MiB. The log's rate is the only evidence of the link's speed that a standby has when its address returns.

### Figures

Each is one run, with the worst waits in ms. The EPYC was otherwise idle. The Xeon was compiling, and its builds lack whole-program optimisation.

| run | the cut: in, out | the rejoin and after: in, out |
| --- | --- | --- |
| before, EPYC, `ten=500,cut` | 402, 266 | 583, 623 |
| before, EPYC, `ten=600,cut` | 629, 535 | 1,443, 669 |
| before, EPYC, `ten=400,cut,ip` | 416, 340 | 535, 410 |
| before, EPYC, `ten=500,cut,ip` | 684, 559 | 728, 370 |
| before, Xeon, 400,000/s | 274, 203 | 795, 846 |
| the same again | 469, 271 | 305, 176 |
| with all but the third change, Xeon, 400,000/s | 425, 142 | 46, 35 |
| with all three, Xeon, `ten=600,whole` | 420, 167 | 288, 81 |
| the same over IP, with 8 to 14% of the cores stolen | 552, 187 | 583, 283 |

The inbound wait as the mate returns, in those last two, is not traced. The run at 400,000/s also had cheaper packets and streams, and a lean peer whose window grows faster. So these figures do not tell the changes apart: only the captures do. The third change came from that run's capture, and has not been timed.

## What stands in the way

[A later entry](takeover-and-rejoin-with-a-reserve.md) takes up the first three of these.

- **A peer's lost last chunk waits for its timeout,** and any SACK that acknowledges something new starts that again. We now send none unasked, but new DATA draws one. With a timeout of up to 400 ms, 250 ms is out of reach without shadowing.
  We tried to withhold the SACK of a hole that has fewer than three chunks behind it, in the first half second (de242c09). At 350,000/s on the Xeon the worst wait was 220 and 225 ms with it, and 239 and 225 without. At 600,000/s its runs were no better either.
  Two other SACKs start the same timer: the unasked one, and the one for a chunk that has timed out. A usrsctp peer then resends only what is older than its round trip, and the rest waits for a doubled timeout.
  Without the unasked SACK the worst waits were 372 and 514 ms, so that is no cure. What helped was a lower timeout beforehand: a routine SACK's delay of 25 ms, and [a WAL that warms up](cold-wal.md).
- **The successor's first 100 ms** carry a third to a half of the steady rate. Its first turns take 10 ms each. It forks only once its first sample shows a burst, though the log had told it the rate. The applications' resends begin 60 to 80 ms after its role.
- **What the peers send still crosses the link** after a rejoin. Only to [swap the addresses with the roles](one-source-address.md) would end that.
- **A heavy load uses the mate's address as its source on the primary's port.** A site that filters by the reverse path would show that only at the peak.
  It needs [an answer from each peer](sending-as-the-mate.md).
- **A WAL that begins anew may feed itself** when both disks are at their limit. One run at 600,000/s wrote twice the usual bytes, and had a p99 of 1,137 ms. `Wal::IsQuickerToBeginAnew` is the suspect, and we have not traced it.
- **The manifest's sync is still on the commit path,** once in 4 MiB. To write it beside the file's first sync would let a power cut invent a loss, and to write it later leaves a loss untold: see [wal-manifest](wal-manifest.md).
  One way out is to name the next file of the stock in each file's last parity, so that a full file is the evidence for its successor.
- The log's bytes for each message, the snapshot's cost and the standby's are as they were. The standby's cores are 70% idle, and no straggler led to any of the three.
