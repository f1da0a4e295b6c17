# The standby sends the routine SACKs

**Decision.** Under a heavy load, a routine SACK that finds no DATA to leave with goes to the standby, which sends it from its own address. Those are three tenths of the primary's packets, and 3% of the link's bytes.
We also built a standby that sends the DATA of quiet associations. That takes another fifth off the primary, and shortens a saturated one's tail. It is not in the product, since it does nothing for a power cut and was not shown to be safe.

## The problem

Over IP, packets were half of the primary's time at the peak, while the standby idled for 70% of its own. This is the capture of `ten=600,ip` at 18691029, in thousands a second.

| associations, by messages a second each way | how many | messages out | packets with DATA | lone SACKs | answers to heartbeats |
| --- | --- | --- | --- | --- | --- |
| under 8 | 11,104 | 62 | 60 | 42 | 8 |
| 8 to 16 | 5,571 | 56 | 53 | 35 | 4 |
| 16 to 40 | 2,378 | 55 | 49 | 19 | 2 |
| 40 to 300 | 893 | 74 | 48 | 5 | 0 |
| more | 65 | 54 | 16 | 3 | 0 |

No lone SACK had a gap block, and under 1% of the chunks were repeats. So nothing is wasted. A quiet association's message needs a packet, and its SACK finds company only if it waits [longer than a power cut allows](where-the-time-goes.md).
And [the kernel's price for a packet](cheaper-packets.md) hardly moves. What is left is to let the other machine pay it.

## Why these packets

[An earlier design](takeover-at-the-peak.md#the-tail-chunk-by-chunk) sent whole lists of DATA through the standby, and the commits waited behind them. A lone SACK differs in three ways.

- It takes 68 bytes of the link, so it can share the log's one stream.
- No message waits for one that is lost, and the next one replaces it. So it may also be overtaken.
- It may come from any of our addresses. DATA [must keep its source](one-source-address.md).

A survivor sends them all again, but is rid of the link, which costs about half as much. So it has about a tenth more to do than the primary had (computed).

| how the SACK leaves | |
| --- | --- |
| **From the standby's own address, as a path of the association** | Chosen. It needs no adoption. The rules for paths apply as they are: the peer must have answered that path, a duplicate puts it in doubt, and the SACK is repeated when the mate leaves. |
| From the primary's address, by the standby's port | Not built for SACKs. A loss would count against the primary's path, and drive the next SACKs towards the fault. |
| The standby makes the SACKs from its copy of the store | Not built. It would need the window, the timers and a second gate, to save 3% of the link. |

The packet has passed the primary's gate, bears its epoch, and must pass the standby's fence and firewall, like any other that the standby sends for it.
The primary sends them itself if the standby is late, out of sync, misses a peer, or is of an earlier release, and if the link is the limit. With shadowing it always does: that standby reads every packet, and takes a SACK for a sign that the primary cannot hear its peer.

## What it gains

Each cell is one run, without and then with the change (f4690106). The Xeon was compiling meanwhile, and its rig's cores were full. No build had whole-program optimisation.

| | without | with |
| --- | --- | --- |
| Xeon, `ten=600,ip`: µs a message on the primary; on the standby | 7.5; 2.7 | 6.1; 3.9 |
| Xeon, `ten=750,cut,ip`: the same | 6.1; 2.5 | 5.8; 3.2 |
| and its worst wait, ms | 1,127 | 679 |
| EPYC, `ten=600,cut`: µs on the primary; worst wait | 7.9; 382 | 7.4; 374 |
| EPYC, `ten=600,cut,ip` | 8.8; 6,320, with 1 to 4% stolen | 8.5; 474 |
| EPYC, `ten=750,cut,ip` | 7.0; 7,201 | 7.3; 1,603 |

The first figure of the first row is of 18691029, so that row includes [the small savings](cheaper-packets.md). On the EPYC there were two more pairs of runs. Its host took 15 to 49% of the cores in those, and both builds waited for 15 s or more, or did not finish.
**A primary that is saturated shows the gain as a shorter wait, and not as less time for a message,** since the policy then lets fewer messages share a packet. We had expected 1.3 µs on the EPYC, and saw 0.3.

A power cut of the *standby* at 600,000/s over IP stalled for 126 and 139 ms. The one run of 18691029 beside those was already seconds late before its cut, for a reason that we did not trace.

## What we got wrong

| | what showed |
| --- | --- |
| At first the primary took the SACKs back for 10 s whenever the link had been pressed. | One slow commit counts as that. The standby sent none for 0.3 s at a time, and none in the 1.5 s that we saw after a rejoin. Now the policy's bottleneck decides. |
| The link refused them once 2 MiB were queued. | That counted the log's own backlog, so the standby stopped in every hiccup (cd9e4fe1). |
| Only a steady association used the standby. | A quiet one does its upkeep once a second, and is not steady in that turn. |

In a pair's first 3 s the share grows from 30 to 95%, because a crowd's paths from the standby are tried in turns.

## A SACK takes the path of the DATA

The capture of a takeover showed another waste. The successor sent DATA from the adopted address, and SACKs from its own, so the two never shared a packet. A peer that obeys Set-Primary is in that state for good.
Now a SACK takes the path of the DATA that it could leave with, if that is flawless and leads to the same address. From 50 to 200 ms after the cut at 750,000/s, the successor's lone SACKs fell from 35,700 to 21,100, in one run each.

## DATA too

In 34147463 the standby also sends DATA, from the primary's address, if the association has sent none for 10 ms and has at most three chunks waiting. That is two thirds of the packets with DATA.
It needs adoption, and over 180,000 packets a second. The primary keeps each list for 30 ms, and sends it itself if the mate leaves. After a timeout an association does without the standby for a minute.

Each figure is one run on the Xeon, whose rig had its cores full. Four cores make a primary about as busy as six do on the EPYC. A trial marked * had the standby send from its own address too, after the rejoin.

| over IP | SACKs only | DATA too |
| --- | --- | --- |
| `ten=600` on six cores: µs on the primary; on the standby | 6.3; 3.6, and 7.2; 3.9 | 7.8; 6.8, with other work on its cores, and 4.8; 5.1 |
| its p99, ms | 19, 26 | 34, 28 |
| `ten=600` and `ten=600,cut` on four cores: µs on the primary | 5.8, 5.6 | 4.5, 4.5, 5.2, 5.9* |
| the same on the standby | 3.4, 3.6 | 4.6, 4.7, 5.8, 5.9* |
| their outbound p99 under the steady load, ms | 230, 153 | 82, 59 |
| the worst wait through the cut, ms | 386 | 427, 428, 533* |
| `ten=900,cut` on six cores: the same | 382 | 780*, after the rejoin |
| `ten=750,hiccup` on six cores: the same | 956 | 1,159 |
| a power cut of the standby at 600,000/s: the same | 126, 139 | 692, in a run that was 1.2 s late before its cut |

One more run of SACKs only, on four cores, waited for 30 s while a test suite filled every core, and another did not finish. In the simulator 460 seeds passed.

So **it wins where the primary is saturated and nothing fails,** and is the one design that we know of which could bring the EPYC to 7 µs. It does not shorten the wait at a power cut, since the survivor sends everything.
And it makes a message depend on the standby's port and firewall, with a source address that is not that machine's. We have no clean run of the standby's power cut with it, none behind a stateful firewall, and none on the EPYC. Those three are what it needs.

**Tests.** `SackPath.*` and `SacksOfAHeavyLoad.*`. With `--shards` the simulator's standby sends the SACKs at any load, and 640 seeds of eleven classes and of the usual mix passed before the last two of those mistakes were mended.
So did 500 fresh seeds of five classes afterwards. With `always_parallel`, the drill `middleboxes.toml` passed behind `host-firewall`, `firewall` and `nat`, and its captures show the standby's SACKs.
