# A pool that took an application's name hid the reads that `hitless exec` had left open

Found by the outside test of the connectors in 3.1.0: connect-15.

**How it showed.** Ten open requests were `in_doubt` in the export. After the name had gone to a pool by restarts, the export had none.

**Cause.** Open reads are in the application's table, which the export reads only while it has no owner. The pool listed what was left in the mailbox, and passed over the table.

**Fix.** The pool sets those reads aside, in the commit that deletes their entries.

**Test.** `Straying.SoAreTheReadsThatHitlessExecHasLeftOpen`, and `pool_hides_open_reads.py`.

**Cost.** None known.
