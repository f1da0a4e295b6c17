# When to drop a standby that is late

**Decision.** A standby is dropped reluctantly, because the next failure would then be an outage. A silent link is given 170 ms, and a log
that stands still while heartbeats pass is given 250. Longer waits would cost impatient peers their paths.

The link has since [left TCP](link-transport.md), and a log that moves gets [back-pressure](back-pressure.md). The limits for one that stands still are as below.

**The problem.** On separate machines a live standby was [dropped as too slow](detection.md#again-at-87ee4f6) 170 ms before a
partition, so one failure restarted 1,999 associations. The limit was 150 ms plus whatever the [adaptive timeout](detection.md) had grown by. A needless drop is far worse
than a short stall, but output waits for the standby, and a peer with `carrier` timers aborts after 0.73 s of silence.

Unless it says otherwise, every figure is from five virtual machines of 8 cores at rated load, with an MTU of 1500 and a round
trip of 1 ms through user-space tunnels.

## Why the log was late: BBR

We guessed at a lost segment and TCP's 200 ms timeout, at a stall of the network, and at a busy standby. But the capture showed
output falling to a tenth, not to nothing, and for just 200 ms. These hosts default to BBR, which cuts its window to four segments
for 200 ms whenever it has seen no new least round trip for ten seconds. Four segments a millisecond are under a third of the log.
`ss`, sampled every 45 ms through 80 s without a fault, caught it at once. The link and applications' streams now ask for CUBIC, or
for Reno where that takes a privilege which they lack.

| one run each | times that a window fell to 4: log, deliveries, application's sends | most queued on the link | p99 in, out, ms | worst wait, ms |
| --- | --- | --- | --- | --- |
| BBR (d390a59) | 4, 2, 3 | 2.0 MB | 63, 75 | 310 |
| CUBIC (31713ce) | not counted | at most 0.2 MB | 4.4, 9.8 | 36 |

Two clocks differed by a few milliseconds. The dip came every 14 to 25 s; that it twice came just before a partition seems to have been chance.

**The price** is a lossy link, since BBR ignores loss and CUBIC does not. With 0.1, 0.3 and 1% of the log's segments dropped for 20 s
each, the worst wait was 64, 513 and 1,244 ms (5e6e503, one run, which failed its limit of 1 s). At 1% the link could not carry the load: the
standby was dropped, and did not catch up until the loss ended. [The earlier figures](link-transport.md) for loss were under BBR and on
one machine, so they flatter today's link. A dedicated link that loses so much is broken, and the alarm says to check it.

## The policy

BBR was one cause, and one timeout of TCP's must not cost the standby either. There are now three cases (`pair/lateness.h`).

| what the primary sees | it waits | why |
| --- | --- | --- |
| no heartbeats on the link | 170 ms; up to 250 on a network that is known to stall | probably a cut, so every millisecond is wasted |
| heartbeats, and a log that stands still | 250 ms | more than a timeout, even on a kernel whose least is 200 ms |
| heartbeats, and a log that moves | until it is 400 ms late, or has been over 150 ms late for 800 ms in all | the backlog after a timeout; the peers hear from us meanwhile |

A cut link used to cost 150 ms, or up to 380 with the adaptive timeout. Lateness of the log does not lengthen that timeout: that would slow takeovers, and
the limits are already as long as peers bear.

**400 ms for everything was the first try** (71ec7f9). It keeps clear of the abort, which we took for the only limit. The simulator
agreed, and so did cuts of the whole link on one machine: with the drop set to 170, 230, 270, 330 and 400 ms, the worst waits in six cuts were 308,
276, 316, 428 and 507 ms. Separate machines did not. We lost what the standby sent to the primary, with `carrier` peers. Worst waits in ms,
and † where the standby was dropped:

| | TCP alone for 100 ms | 200 ms | 300 ms | 2 s | the whole link for 120 ms | 2 s | verdict at 1.5 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 150 ms (31713ce) | 164 | 337† | 282† | 290† | 295† | 303† | passed |
| 400 ms, and the adaptive timeout's growth on top for a silent link (not committed) | 181 | 636† | 559† | **2,186**† | 232 | **2,084**† | **failed** |
| 400 ms, and the standby answers no heartbeats meanwhile (5e6e503) | 167 | 571† | 580† | **2,298**† | 209 | 297† | **failed** |
| 250 ms unless it moves (kept) | 172 | 356† | 373† | 406† | 336 | 278† | passed |
| the same, another seed (c9a77e5) | 138 | 351 | 392† | 382† | 343 | 265† | passed |
| the same, a third (a32efc6) | 171 | 391 | 606† | 360† | 337 | 251† | passed |

After four timeouts, 0.36 to 0.48 s, such a peer gives up the primary's address for the standby's, which cannot relay. Some 90 associations then crawled, one
retransmission every 120 ms, until the link was back. We first blamed the standby for answering their heartbeats, and had it keep quiet (e213907). That
cured nothing, and is gone. We do not know why one machine does not show it. So the limit that matters is three of the peer's timeouts, and not its abort.

250 ms only just outlasts a real outage, as TCP's tries back off. An independent check lost every segment for 100, 140, 170 and 190 ms, twelve times each, with the
limit raised, and saw stalls of at most 235, 298, 318 and 436 ms. So an outage of over 140 ms will sometimes cost the standby. In the simulator (`--class hitch`) the log is held up for 150 to
240 ms just before each fault, and 2,000 seeds pass. At first the class drew up to 350 ms, of which the old policy passed 83 seeds of 200; that range was given up with the 400 ms.

That has a price. If the log is stuck and the primary dies 320 ms later, the standby has been dropped by then. With the 400 ms, six such cases of an independent check were
hitless. At a32efc6 all six fail: the primary comes back from its WAL after 4 s, by when `tuned` and `carrier` peers have given up, and `stock` ones wait 8 s. That is a link and a primary failing together.

**Not built.**

- *Letting a dropped standby take over if it lacks nothing that was released.* Output resumes within milliseconds of the drop, and only the
  primary, which is the one that has failed, knows whether it has.
- *Keeping a primary that is about to be cut off from dropping.* It cannot know. A partition that reaches its networks within 170 ms of each
  other is safe, because by then it cannot reach the arbiter either. A slower one is a link and a primary failing in turn, which `link.fallback` is for.
- *Taking a dropped standby back without a new snapshot.* That would shorten the unprotected time when gigabytes are held. But the rules
  that the model checks have a dropped node draw a new incarnation, and needless drops should now be rare.

## The runs

Default settings and fresh seeds. In the first kind the primary loses power, is paused, is partitioned, and loses power; it must show four takeovers, no restart,
no wait over 1 s, and redundancy within 3 s. The second is `workloads/last-machine.toml`. They are struck [as before](detection.md#again-at-87ee4f6),
except that a fault's end is noted as its beginning plus its length. The gateway has no kernel fence there.

| commit | kind | seeds | verdict | worst stall, ms | |
| --- | --- | --- | --- | --- | --- |
| 71ec7f9 | four faults | 130304, 124158 | **failed** | 819, 783 | the paused primary woke and [sent 11 and 38 old chunks](fence.md). Nothing was lost |
| | | 131124 | passed | 788 | |
| | `last-machine` | 946369, 941666 | passed | 9,470; 9,962 | |
| 5e6e503 | four faults | 672247, 227678, 433514, 590362 | passed | 794, 736, 787, 847 | |
| | `last-machine` | 43811 | passed | 9,853 | |
| c9a77e5 | four faults | 221405, 317883 | passed, **but** | 913, 802 | each had a needless takeover, so that the partition of one and the pause of the other struck the standby |
| | `last-machine` | 764120 | passed | 9,445 | |
| a32efc6, on five other machines | four faults | 913452, 87688, 360312, 526692 | passed | 833, 787, 797, 775 | every fault struck the primary; redundant again within 0.64 s |
| | `last-machine` | 747271, 435731 | passed | 10,293; 9,786 | |

No run dropped a live standby, restarted an association at a single failure, or lost a message.

**The two needless takeovers are not mended.** They were hitless, and left the pair unprotected for 42 and 95 ms. No loop was late. In both, the primary's output
fell to a fraction for 50 to 60 ms first. The tunnels between these machines are themselves TCP under BBR, and carry both of the pair's networks, so we suspect that
heartbeats queued behind the log in one of their dips. We did not prove it, nor whether CUBIC's bursts make it likelier. Such a network wants a higher `suspect_after_ms`.
