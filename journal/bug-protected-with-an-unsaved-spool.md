# The pair said "protected" while a spool was only in memory

Review: new. Found by a tester. Status: mended.

**How it showed.** Two failures left the last copy of 49,237 SACKed messages on a machine whose disk had room for a WAL, but not for their spool.
`hitless status` said "protected", though that machine's death would have lost them.

**Cause.** The verdict looked only at the present lineage.

**Fix.** From a spool's first failed write until it is on the disk or has been read, both nodes report the flaw `unsaved-spool`.
A spool whose WAL is still on the disk does not count. The flaw only changes the verdict: it moves no role, and stops neither a switchover nor a drain of the other machine.

**Tests.** `UnsavedSpool.*`, and `Roll.UnsavedSpoolForbidsStoppingOnlyTheMachineThatHasIt`.

**Cost.** The heartbeat gains a byte at its end, which c223497 ignores. `HitlessUnfit` fires beside `HitlessSpoolFailed`. Meanwhile `switchover` and a drain of the primary take 4 s longer, since they wait for flaws to pass.
`fleet roll` does not begin on such a pair, and a routed pair does not repeat its route trials.

**Left alone.** The first attempt to write a spool is no flaw, or the verdict would flicker with every spool, unless it [hangs](bug-spool-whose-write-hangs.md). A mate of an earlier version neither tells of the flaw [nor reports it](bug-earlier-standby-says-protected.md).

Attacked: on real programs, both nodes kept the flaw through a switchover and a restart of the other machine, and dropped it once the spool was read. A first write that hangs raised none, and `drain` then consented; that is mended.
