# A choked link stalls the peers

**Found by** the rig's `choked-link`, and again by the outside test of the cluster under load.

**How it shows.** The link falls from 200 to 20 Mbit/s for 7 s, while the peers offer 19. The busiest associations wait 6.9 s, and a carrier peer may abort a graceful close.

**Could the standby be kept within 3 s?** On paper the peers are only a sixth short, which would be 1.2 s if all waited alike. A capture of one run, on three cores, says otherwise.

| | |
| --- | --- |
| messages that the peers offered, a second | 2,000 |
| that were taken | about 1,020, three quarters by way of the standby |
| needless repeats | about 1,000 |
| the applications' sends | about 360 |
| from DATA to its SACK, median | 239 ms |

Every association was down to the one chunk that it may always have in flight, so no window was left to share out differently. At half of the offered rate even an equal wait is 3.5 s.

Nor would a fairer share mend the rule. The peers' payload, its headers and the mates' heartbeats are more than 20 Mbit/s, and a link can fall further.

**The attempt that failed: to drop the standby only for a link that has slowed down.** The commits 8fddea96 and da218051 have it, as `node::Choke`. A link counted as choked while its queue stood, it carried under half of its measured rate, and the peers were held back.
After 2 s the standby was dropped and lost its address, until the link carried the whole load. `choked-link` then passed with a worst wait of 2.4 s, and so did 50 seeds of the simulator's `chokes`.

| what went wrong | |
| --- | --- |
| The drop alone left waits of 4.6 s, since SACKs still left through the mate, behind its catch-up. | mended |
| Any sign of a queue passed for a full link, so a simulated storm on a thin link cost the standby. | A stricter test of the queue still failed one seed of 60. |
| A small probe fits in a shaper's bucket, and made a sound link of 60 Mbit/s look like 635. A mere overload then cost the standby, and one power cut ended 400 of 400 associations. 2.0.0 loses none. | With larger first probes the standby was still dropped. We did not trace which rule did that. |

Dropped calls are worse than the stall, so the rule is out again. A short probe cannot show what a link sustains.

**Left to try.** Compare only with a rate that the log has really carried, though `choked-link` has none before its fault. Or let the log name the payloads that the standby has relayed, which [would nearly fit](windows-of-one-packet.md#why-choked-link-still-fails).

## The attempt that gained too little: to move a choked log (K68)

c8c750c8 moves the log to the management network once the link has been the limit for a second, and carries no more than [the usual load](bug-burst-costs-a-starved-standby.md). If that is no better it goes back, each time for longer.

| `hitless-sim --class chokes` | before | with the move |
| --- | --- | --- |
| of 300 seeds, those that stall with `link.fallback` | 2 | 1 |
| those that stall without it | 20 | 19 |
| 60 seeds whose management network is half as fast as the choked link: seeds that drop the standby | 37 | 39 |
| the same, a tenth as fast | 25 | 25 |

We had guessed that a choked log never moves. But with `link.fallback`, which `hitless init` sets, nearly all seeds pass as it is. We take it that the rule for a log that stands still moves them; with a slow management network it did in over half of the seeds.
So the move mends one seed in 300 and costs standbys, and it is out again. The second row differs because the same build cleared backlogs ahead.

What is left is a pair with one network for its log, which carries less than the peers send. Messages then wait, or go without a second copy. The failed attempt above chose the second.
