# What a successor sends first

The heartbeats that announce a moved address now wait for the backlog, and a turn that follows a sync releases output before it replays more.

## The problem

With shadowing at the rated load, a power cut stalled messages for 33 to 47 ms, a kill for 14 to 18 and a switchover for 13 to 46 (118297ab, an idle machine). The role changed 18 to 21 ms after a cut.

- **Half of the first packets were neither DATA nor SACKs.** Each association that woke sent [the heartbeat](nats-and-firewalls.md) that opens a firewall on the gateway. A machine sends about 190 packets a millisecond, so the backlog took twice as long.
  With 20,000 associations those heartbeats were 50 to 60 a millisecond after a takeover, and 70 after the rejoin, each with an answer.
- **The first DATA left 6 to 9 ms after the change of role,** 25 ms at 400,000 messages/s, and 40 to 240 ms in overload. We had guessed at the disk. Samples at 8 kHz showed the loop busy throughout, in turns of 4 to 5 ms at 240,000/s.
  Output leaves at the end of a turn, so each sync's news waited for one more round of replay.

## What changed

| | why not more |
| --- | --- |
| With shadowing, the announcements wait 30 ms. | Behind such a firewall, inbound DATA now waits for as long. |
| Over UDP they take turns, 128 associations in 25 ms. | We first dropped them there, as the tracking sees no association. But they also find a path that a NAT has forgotten, which a test showed. Turns of 1,024 in 100 ms held up messages for 11 ms. |
| A successor that is behind leaves out the first repeat of its unasked SACK. | The last repeat corrects a late SACK of the predecessor's. |
| The turn after a sync replays nothing, unless the one before did not either. | |
| Under a heavy load, packets through the standby go in batches. | After a rejoin, peers without ASCONF that had no timeout still write to its address. That was about 30% of the DATA at 100,000/s. |

## Measured

We did not measure these one by one, and the two commits did not take turns. Much else changed between them, and the second's host kept its cores waiting for 15 to 117 s in each run. No message was wrong. Figures are worst stalls, in ms.

| | 118297ab | 0cf8d46d | target |
| --- | --- | --- | --- |
| `faults`: power cuts; their median | 33 to 47; 41 | 33 to 39, and 30 to 42; 36 | 35 |
| kills | 14 to 18 | 15 to 22, and 22 to 26 | 15 |
| switchovers | 13 to 46 | 11 to 12, and 18 to 19 | 10 |
| `struck=600` | 2,050 | 1,674 | 100 |
| `struck=400` | 132 | 1,557 | |
| 20,000 associations at 300,000/s: the first DATA after a cut | 262 | 26, and 30 over IP | |
| the same: any message | 9,249 | 4,811, and 4,780 over IP | 500 |

All the targets are missed. Kills got worse. Their slowest messages are now outbound ones that fell due 36 to 54 ms after the kill, when the heartbeats and the sweep have stopped yielding. That was not traced.
Each of the `struck` runs but that of 132 ms was far behind before its cut, and the long waits at 300,000/s come without a fault too.

## The p99 at the rated load

It was 3.98 and 5.37 ms against 1.72 to 2.00 with memory alone, in runs of 5 s (a third figure was cut off in the output). We had hoped for a few slow moments, such as a snapshot or the filling of the stock.
But `tools/slowest.py` showed a wait of 3 to 5 ms in nearly every 50 ms. So it is the spread of the syncs, as [the floor](floor-of-a-commit.md) says, and only to stop waiting for the second disk would gain much. We still wait for it.
