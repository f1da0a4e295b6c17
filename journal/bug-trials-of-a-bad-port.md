# The standby's trials caused the stalls behind a bad port

Review: B68. Status: partly mended.

**How it showed.** With adoption and a port that lost 70% of its packets, peers with factory timers waited 3.0 to 4.1 s in seven runs of nine. The fault itself cost at most 1.8 s.

**Cause.** A trial lent the address to the bad port for 1.5 s, which is what it takes to clear one. The peers timed out twice.

**Fix.** A trial ends as soon as the standby has lost three more probes, which is well within one timeout. The first trial comes after 3.5 s, and not 2, when it could meet a missed peer's second timeout (6.4 s was seen).

**Test.** `StandbysAddress.IsLentToAPortThatStillLosesPacketsForLessThanThePeersTimeout`. In the drill the worst waits are now 1.57 to 1.65 s. `StandbysAddress.IsNotLentAgainWhileAMissedPeerMayStillBeBackingOff`; the run that took 6.4 s was not repeated.

**Cost.** A port that has recovered but loses three probes by chance waits for its next trial. Each trial still costs the peers one timeout. After a short cut, protection returns up to 1.5 s later.

**Still open,** and not tried. Without adoption, a primary whose way drops only large packets to a few peers keeps its role, and a busy peer aborts. `test_promises_are_kept[narrow-way-1]` is its test, which is not run, since it needs real time. In it that peer waited for all 6 s of the fault.

Attacked: in one of two runs of the outside check's `lossy-port` (seed 4711), peers with factory timers waited 3.1 s behind a primary that lost 20% of its packets. That took 2.1 s to convict, and their first repeat came before. No trial was the cause, and it is not mended: `test_promises_are_kept[lossy-port-4711]`.
