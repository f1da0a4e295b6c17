# The judge failed `twins-apart` by chance

Found by CI, and traced by the outside test of the disks: 2 of 51 runs.

**How it showed.** "Accepted sends neither received nor listed as failed: 629". The records had a `SendFailed` for each.

**Cause.** The twin that is cut off gets its sends back after `Lost`, and those notices need no commit. The judge struck them with the rest of the uncommitted batch. Mostly the other twin then listed the same sends from the spool. If the first twin read the spool itself, its library rightly left them out.

**Fix.** A notice between `Lost` and the next lineage's first event lists its send, committed or not. Any other uncommitted notice is still struck.

**Not taken.** To enter those notices like committed ones would call the other twin's notices from the spool repeats.

**Tests.** `test_an_uncommitted_notice_lists_its_send_only_after_a_loss_of_state`, which fails on the former judge.

**Cost.** None.
