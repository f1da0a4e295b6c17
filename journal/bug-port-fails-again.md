# A port that failed a second time kept its address

**Found by** the outside test of what ordinary peers see.

**How it showed.** With two signaling networks, one of the primary's ports failed, and it gave way. The port was mended, the operator switched back, and it failed again. Now the machine kept the role, and a peer waited 63 s.

**Cause.** With two networks a dead port fails only the check `some-peers`. Against flapping, that moved the role once in ten minutes. The pause doubled each time, and nothing ever ended or shortened it. Applications had the same rule.

**Fix.** A pause ends once its cause has reached both machines for a second. A primary that misses all the peers of one network has no pause, if they are several.

| other option | why not |
| --- | --- |
| End the pause at the first pass | A peer that ignores whichever machine is the primary could move the role every few seconds. |
| End it only at an operator's switchover | The role may come back by a takeover, or by the mate's giving way. |
| Let the time for a repair double, as our first fix did up to a minute | The pair said "protected", and then did not follow the next fault for ten minutes. |

**Cost.** A peer or an application that misleads us on purpose can cause a hitless switchover every few seconds. Before, it was twenty a year.

**A fault that moved from one machine to the other** was still not followed, since its cause never reached both. But the pause is only for a cause that follows the role. So it now ends once the cause has reached the *primary* for a second.
That gives a misleading peer no more switchovers than it had. The tests are `*FaultThatMovesToTheOtherMachineAfterSomeSeconds*` and `HonestApplication.ThatLosesEachMachineInTurn*`.

**What is left.** A cause that loses each new primary within that second is not followed. `KnownBugFaultThatStrikesEachMachineInTurnIsFollowed` gives the pair the same packets as `PeerThatIgnoresWhicheverIsPrimary*`, so no rule passes both.

**Tests.** `PrimaryThatMissesAPeer.*`, `PortOfOneNetwork.*`, `AfterARepair.*`. In the outside script the longest wait is now 1.02 s.
