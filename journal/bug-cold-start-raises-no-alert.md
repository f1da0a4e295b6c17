# A cold start that ended every association raised no alert

Found by a tester. Status: mended.

**How it showed.** A lineage ended with 175 associations, and the counter behind `HitlessAssociationsFailing` stayed at 0 on both machines. The runbook names a cold start as a cause of that alert.

**Cause.** Only associations that are closed one by one are counted.

**Fix.** Each node exports `hitless_lineage`. The alert also fires if that changes, and the pair had associations in the last five minutes. The runbook no longer says that every change of primary raises `HitlessTakeover`.

**Test.** `test_a_cold_start_counts_as_failing_associations`, in `tests/monitoring/test_alerts.py`.

**Cost.** One more series. After an outage of over five minutes, only `HitlessNoPrimary` has fired.

**Rejected.** Counting the associations of a copy as it is spooled would miss a pair that has lost both copies, and count the others twice.

Attacked: a real Prometheus raised it at cold starts, also of a single gateway, and not at a restart, a takeover, an upgrade, a resumption from the WAL, a change of spares or a wiped, restored or moved arbiter.
