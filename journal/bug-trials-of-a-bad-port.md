# The standby's trials caused the stalls behind a bad port

Review: B68. Found by an outside review. Status: partly mended.

**How it showed.** With adoption and a port that lost 70% of its packets, peers with factory timers waited 3.0 to 4.1 s in seven runs of nine. The fault itself cost at most 1.8 s.

**Cause.** A trial lent the address to the bad port for 1.5 s, which is what it takes to clear one. The peers timed out twice.

**Fix.** A trial ends as soon as the standby has lost three more probes, which is well within one timeout. The first trial comes after 3.5 s, and not 2, when it could meet a missed peer's second timeout (6.4 s was seen).

**Test.** `StandbysAddress.IsLentToAPortThatStillLosesPacketsForLessThanThePeersTimeout`. In the drill the worst waits are now 1.57 to 1.65 s. `StandbysAddress.IsNotLentAgainWhileAMissedPeerMayStillBeBackingOff`; the run that took 6.4 s was not repeated.

**Cost.** A port that has recovered but loses three probes by chance waits for its next trial. Each trial still costs the peers one timeout. After a short cut, protection returns up to 1.5 s later.

**A way that drops one peer's large packets: mended.** Without adoption that moves no role, and a busy peer stalled for as long as the fault lasted, or aborted. Its small packets and heartbeats kept it on that way.
Once the probes have convicted the way, and while the mate reaches every peer, that machine ignores the peer's heartbeats and their answers, and for the first 1.3 s its DATA too (`SelfTest::DrivesAway`).
`NarrowWay.*` show it. In `narrow-way` seed 1 the worst wait fell from 4.6 to 1.3 s, and three more seeds passed.
It costs that peer one more timeout, even if it sends nothing large. One with RFC 9260's timers and no quick failover stays, since it would take a minute to leave, and each of its large packets still waits for a timeout.

**A port that loses a fifth: partly mended.** In `lossy-port` seed 4711 an association lost a whole flight, and after its timeout of 1 s the next, just before the verdict at 1.2 s. It waited 3.1 s.
A machine that has lost three probes of a trial, while its mate has lost at most one, now probes every 4 ms and not every 12. In `LossyPort.IsSeldomConvictedLate`, one verdict of 200 then took over a second, and 31 did before.
Seeds 4711 and 4712 pass, with waits of at most 1.4 s. It costs up to 250 probes a second during such a trial. To speed up every trial failed `Covering.LossCountsOnlyIfTheMateDoesNotShareIt`.

**What remains.** The probes may be lucky for any length of time, and the port then looks like a sound one: `LossyPort.KnownBugIsNeverConvictedLate`. More probes would only make that rarer.
A plain endpoint does no better: with `tests/drills/known-bugs/lossy-port.toml`, where the loss goes on, `--baseline` still had 908 messages waiting 20 s after the last was due.

**The probes could exceed a rate limit, and convict the machine for what they themselves lost: partly mended.** `RateLimit.*` allows each machine 70 packets a second, of which the primary's traffic takes 30.
A machine now probes quickly, and can be convicted, only for 2 s after it has lost a *gentle* probe: one of at most twenty a second, in bursts of four.

| in the model of `tests/pair/coverage_test.cc` | before | after |
| --- | --- | --- |
| behind that limit: share of the time that it is called faulty | 40% | 0 |
| the same, if one packet in 200 is lost anyway | 52% | 18% |
| a port loses 36% of the probes: median time to the verdict | 380 ms | 400 ms |
| the same: verdicts that take over a second, of 2,000 | 5 | 16 |
| the same, in `LossyPort.KnownBug*`, of 1,000 | 11 | 13 |
| it loses half or more: such verdicts, of 6,000 | 0 | 0 |
| both lose 4, 15, 25 or 36%: verdicts in five hours each | 0 | 0 |

So the cost is that the rare late verdict above is less rare. **Still open** is the second row: `RateLimit.KnownBugProbesConvictNoMachineAfterAChanceLoss`. One gentle loss sets off the quick probes, and the limit does the rest.
To confirm at 12 ms was tried: it left the share as it was, and made 26 verdicts of 1,000 late. A verdict on gentle probes alone needs 32 of them, or 1.6 s, which is after the peers' first timeout.

Attacked: equal rate limits on both machines, and loss that both share, convicted nobody. Loss of 15% on one machine keeps it at 176 probes a second for as long as it lasts, where it sent 76. With carrier peers, the mate was killed while either machine played dead, and 0.4 s after that had ended. No association was lost, and none waited over 1.5 s; without the fix they waited 4.9 s.
`NarrowWay.AnswersAgainAsSoleSurvivor*` keeps one of those cases. A flapping verdict was only read.
The gentle probes were attacked with real gateways and an idle usrsctp peer: a limit of 70 packets a second on the primary or on both, and shared loss of 10%, convicted nobody. Loss of 45% moved the role in 0.9 s.

**How it ended.** Quick probes now need four losses of gentle ones within a second, which mends the rate limit ([one verdict](one-verdict.md)). Probes can still be lucky.

**A mended port could stay blamed for over 5 s,** in about one run of `verdicts` in a thousand. The primary had convicted the standby, whose own count fell just short. So it probed at the routine rate, and took 3 s over the 32 answers that clear it. A machine now also probes briskly whenever the verdict blames it.

**Lower thresholds were tried for the lucky probes,** with 1,000 faults each. Every one fails `LightLossIsReportedSteadilyAndMovesNoRole`, at a loss of 12%, and none comes near zero. So none was kept.

| heavy loss is | standard deviations | blamed after over 1 s |
| --- | --- | --- |
| **25%** | **3.4** | 32 |
| 25% | 2.8 | 25 |
| 25% | 2.2 | 25 |
| 15% | 3.4 | 14 |

**A peer that forgot its association just as a trial began ended that trial,** in seed 40 of `verdicts`. It rejected the standby's probes, which came every 4 ms, while the primary's last round still stood as answered. So a mended port lost three probes in 81 ms, and waited 3.5 s more.
Losses now do not end a trial for 300 ms after the first path has failed in it, which only rejections bring about so soon. A port that is still bad may keep the address that much longer. To pass each rejection to the probes would be exact, and is not built.

## Under load

Quick probes waited for several lost gentle ones, lest they cause the loss that they find. That caution is idle when the traffic already loses more packets than they would add, as it does at the rated load.
So with over 250 retransmissions a second, one lost probe in 32 now begins them. In the model, with 1,000 retransmissions a second from 200 ms after the fault, and 1,500 faults each:

| blamed within | before | after |
| --- | --- | --- |
| 0.6 s | 1,056 | 1,257 |
| 0.8 s | 1,370 | 1,487 |
| over 1 s, and so after the peer's first timeout | **36** | **2** |

It costs up to 250 probes a second while the traffic loses that much, and the probes over 3%. [No design removes the rest](limits.md#a-packet-and-its-retransmission-are-both-lost). A light load gives no such sign, and is as before.
