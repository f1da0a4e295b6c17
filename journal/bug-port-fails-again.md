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

**What is left.** One peer or application is not followed if it has lost each machine in turn, and never reached both for a second. That cannot be told from one that ignores whichever is the primary.

**Tests.** `PrimaryThatMissesAPeer.*`, `PortOfOneNetwork.*`, `AfterARepair.*`. In the outside script the longest wait is now 1.02 s.
