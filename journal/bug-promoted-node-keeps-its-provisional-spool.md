# A node that was promoted soon after it had caught up kept its provisional spool for good

Review: new. Found by the check of the promises. Status: mended.

**How it showed.** A standby was stopped beside a primary whose disk was full, and rightly left a provisional spool. It returned, and became primary 10 ms after its admission. The spool stayed, with its alert.
When the lineage later ended, the application was given 14,939 messages again, flagged.

**Cause.** Only a standby removed such a spool, once the copy that it had caught up with was on some disk.

**Fix.** A primary does so too, once its own WAL is whole, or with memory alone once it has a standby. One that has resumed a WAL does not, since its spool may have more.

**Test.** `SpoolBesideAWalThatIsGivenUp.*`.

**Attacked.** No way was found to remove a spool that had the only copy. But the first fix left the spool to a node that was stopped before its WAL was whole, which is mended too. One that is killed in the instant between the two still keeps it until it is a standby again.

Attacked: in eight stops of such a node, with its power cut, its disk full or broken, or the arbiter away, the spool stayed until the WAL was whole.

**Cost.** None.
