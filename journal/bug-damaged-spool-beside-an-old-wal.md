# A message whose last copy was in a damaged spool is not delivered

Review: new, found by the simulator. Status: open.

**How it shows.** `rollback` seed 1200001683 fails at 7d17f81, as 1 of 2,000 new seeds: a SACKed message is never delivered, and the checker finds no excuse.

**Cause,** as far as it is traced. The primary's WAL is put back to before the message. The standby stops and spools its copy, and that spool is then corrupted. The standby raises `spool_damaged`,
and the lineage ends. So no sound copy seems to be left. We have not established whether the application is told of the loss as it should be, and only the checker is wrong.

**A fix** has not been tried.

**Test,** expected to fail: `test_rollback_delivers_or_excuses_what_a_damaged_spool_held`. Any change may give the seed another run, so trace it at that commit.
