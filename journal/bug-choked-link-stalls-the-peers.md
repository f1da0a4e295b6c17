# A choked link stalled the peers

**Found by** the rig's `choked-link`, and again by the outside test of the cluster under load.

**How it showed.** The link falls from 200 to 20 Mbit/s for 7 s, while the peers offer 19. The busiest associations wait 6.9 s, and a carrier peer may abort a graceful close.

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

**Cause.** A link that had failed by slowing down was treated as an overload, in which messages may wait for any time.

**Fix.** `node::Choke` tells the two apart. A link is choked while it has a standing queue or loses 2%, carries under half of the rate that was first measured on it, and the peers are throttled for it or commits take over 150 ms. After 2 s of that the standby is dropped, and the pair says that it is unprotected.
Nothing then waits for the mate, so it returns only once the link carries the whole load. A load that outgrows a sound link still keeps its standby. So does a slowed link on which only the applications' sends wait. In `choked-link` the worst wait is now 2.4 s. `slowed-link` is on the edge, and may cost the standby too.

**What failed.** At first we did not build this, because `overloaded-link` slowed the link and then cut the primary's power. That is two failures. It now has a thin link from the start, and `choked-link-and-machine` keeps its former history.
The drop alone still left waits of 4.6 s, since the mate kept its address, and SACKs queued behind its catch-up. The primary now adopts that address, and sends nothing through the mate. Our first form also never let the mate back.
It took any sign of a queue for a full link, so in the simulator a storm on a thin link cost the standby in 2 runs of 60. The queue must now stand for most of the time, and exceed what the sound link would need for 32 KiB.
It went by the best measure ever. But a small probe fits in a shaper's bucket, and made 60 Mbit/s look like 635. A connection's first measure now uses larger probes, and only that one counts.

**Cost.** A crash while the link is choked ends the associations. Their messages are on the primary's disk alone. A shaper whose bucket is over 256 KiB can still flatter a link, and a load beyond it then costs the standby.

**What is left.** A link that keeps over half of its rate, or that slowed down before this primary's term, counts as a thin one. A close with carrier timers may not outlast the first two seconds.

**Tests.** `ChokedLink.*`, `sim.meets_the_3_s_behind_a_choked_link`, and the rig's `choked-link`.
