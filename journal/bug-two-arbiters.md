# "Protected" while the two machines asked different arbiters

Review: found by attacking B52. Status: partly mended.

**How it showed.** `arbiter.endpoints` was changed to a new arbiter by restarts, one machine at a time, as `reload` advised. Both nodes said "protected", `drain` approved, and the second restart ended every association.

**Cause.** The standby did find its store empty, but each record that the primary told it of made it forget that, once a second. And no restart can move a record: only the process that it names may restore it.

**Fix.** A write to the former store no longer ends a reset. `arbiter.endpoints` and `arbiter.kind` change by `reload`, after which the pair restores its record as for any reset.

**Test.** `Arbiter.StaysResetWhileTheMateTellsOfWritesToAnotherStore`, and `test_another_arbiter_by_reload_and_no_protection_meanwhile`.

**Cost.** The pair is unprotected between the two reloads. A change of `arbiter.kind` has no test in the suite.

Attacked: under load, five changes between etcd and the embedded arbiter, 32 moves that raced a switchover, moves that were undone, and a mate of the earlier version. No call dropped.

**Still open.** While the machines ask different arbiters, by reload or by restart, nothing decides between them. If they also lose each other on every network for 30 s, both become primary:
`test_machines_that_ask_different_arbiters_*`, which is not run because of its length. And the death of the one that still asks the old arbiter stops the traffic. We tried no fix: to either node this is a wiped arbiter and a dead mate.
