# Committed messages came again after two filling WALs

Found by the outside test of disks (disks-4). Status: mended.

**How it showed.** Both gateways were restarted under a backlog, so both WALs were filling. The primary lost power, and then its successor. The spool repeated the messages of an accepted commit, with intact disks.

**Cause.** A filling WAL names what its commits consumed. The names in its last batch count only if no copy is of a later epoch, since nothing in that WAL says that they were revealed. The successor had already freed that commit, so it did not name it again.

**Fix.** The record says where each epoch ended for its successor. A partial copy's names are now settled by that, as a whole copy's last commits were.

That left the repeat if the arbiter had lost the record too. So a filling WAL now also says where its own machine took the log over (`WentOnFrom`), and its spool passes that on. The successor's stamp of what was revealed would not do, since it lags.

**Cost.** 17 bytes in each batch of a filling WAL. To write them only while output relies on it was not enough: a successor that has revealed nothing still leaves a copy of a later epoch.

**Tests.** `CommitInTheFirstOfTwoFillingWals.*`.
