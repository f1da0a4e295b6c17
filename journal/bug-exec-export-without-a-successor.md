# With no successor yet, the export hid all that was in doubt

Found by the outside test of the connectors (connectors-14).

**How it showed.** `hitless exec` was killed while its program held ten messages. `mailbox export` printed nothing, and exited with 0.

**Cause.** Open reads are in the application's table, which only a sidecar read.

**Fix.** Once the primary takes the owner to have ended, the export reads that table too. It prints what a successor would set aside, under the same names. The entry's format is in `src/aside/open_read.h`, for both.

**What is left.** `mailbox list`, `status` and the alert know of those messages only once a successor has set them aside.

**Cost.** None.

**Test.** `test_the_export_has_its_open_reads_though_no_successor_has_come`.
