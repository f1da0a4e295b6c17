# The standby's trials caused the stalls behind a bad port

Review: B68. Status: partly mended.

**How it showed.** With adoption and a port that lost 70% of its packets, peers with factory timers waited 3.0 to 4.1 s in seven runs of nine. The fault itself cost at most 1.8 s.

**Cause.** A trial lent the address to the bad port for 1.5 s, which is what it takes to clear one. The peers timed out twice.

**Fix.** A trial ends as soon as the standby has lost three more probes, which is well within one timeout. The first trial comes after 3.5 s, and not 2, when it could meet a missed peer's second timeout (6.4 s was seen).

**Test.** `StandbysAddress.IsLentToAPortThatStillLosesPacketsForLessThanThePeersTimeout`. In the drill the worst waits are now 1.57 to 1.65 s. `StandbysAddress.IsNotLentAgainWhileAMissedPeerMayStillBeBackingOff`; the run that took 6.4 s was not repeated.

**Cost.** A port that has recovered but loses three probes by chance waits for its next trial. Each trial still costs the peers one timeout. After a short cut, protection returns up to 1.5 s later.

**A way that drops one peer's large packets: mended.** Without adoption that moves no role, and a busy peer stalled for as long as the fault lasted, or aborted. Its small packets and heartbeats kept it on that way.
Once the probes have convicted the way, and while the mate reaches every peer, that machine ignores the peer's heartbeats and their answers, and for the first 1.3 s its DATA too (`SelfTest::DrivesAway`).
`NarrowWay.*` show it. In `narrow-way` seed 1 the worst wait fell from 4.6 to 1.3 s, and three more seeds passed.
It costs that peer one more timeout, even if it sends nothing large. One with RFC 9260's timers and no quick failover stays, since it would take a minute to leave, and each of its large packets still waits for a timeout.

**Still open: a port that loses a fifth.** `lossy-port` seed 4711 failed again with 3.1 s, this time behind the standby. One association lost a whole flight, and after its timeout of 1 s the next, just before the verdict at about 1.2 s. Its second timeout took 2 s.
A plain endpoint does no better: with `tests/drills/known-bugs/lossy-port.toml`, where the loss goes on, `--baseline` still had 908 messages waiting 20 s after the last was due.
A fix is left to try: probe twice as fast during a trial of loss, so that the verdict comes before the peers' first timeout.

Attacked: in one of two runs of the outside check's `lossy-port` (seed 4711), peers with factory timers waited 3.1 s behind a primary that lost 20% of its packets. That took 2.1 s to convict, and their first repeat came before. No trial was the cause, and it is not mended: `test_promises_are_kept[lossy-port-4711]`.
