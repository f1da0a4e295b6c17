# With no successor yet, the export hid all that was in doubt

Found by the outside test of the connectors (connectors-14).

**How it showed.** `hitless exec` was killed while its program held ten messages. `mailbox export` printed nothing, and exited with 0.

**Cause.** Open reads are in the application's table, which only a sidecar read.

**Fix.** Once the primary takes the owner to have ended, the export reads that table too. It prints what a successor would set aside, under the same names. The entry's format is in `src/aside/open_read.h`, for both.

At first `mailbox list`, `status` and the alert knew of those messages only once a successor had set them aside. The status now has `reads_left`, which raises the same alert, and `list` fails and names the export. It is a flag and no count, since the loop would have to decode up to 64 MiB for that. So it also stands for requests that a successor will be given again.

**Cost.** `mailbox list` can take 3 s just after an end, until the primary is sure of it.

**Tests.** `test_the_export_has_its_open_reads_though_no_successor_has_come`, `test_the_status_and_the_list_tell_of_open_reads_until_a_successor_has_come`.
