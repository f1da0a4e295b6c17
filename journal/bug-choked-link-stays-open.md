# A choked link still stalls the peers

Status: open. **Found by** the rig's `choked-link`, and again by the outside test of the cluster under load.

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

**Could the standby be dropped?** 1.0.0 did that, and met the 3 s. But `overloaded-link` has the same fault, with the peers at 96% of a link that has slowed down, and after 3 s of it cuts the primary's power. It demands that no association ends.
`choked-link` itself now fails a run in which the standby is dropped. So a drop trades this stall for dropped calls and a single copy, and both tests would have to be loosened. We did not build it.

**What might help** is to stop the repeats, which fill the link's other direction, and to find out why the log gets only two thirds of the link.
