# While the primary's disk was given up, a standby's disk of 16 ms was taken for a full link

Review: new, found by attacking the stand-in. Status: mended.

**How it showed.** In the rig's `slow-disk` with syncs of 16 ms, the primary's disk was full for 15 s. Requests were held back for 2 to 14 s of that, on an idle link. Without the fault they hardly were.

**Cause.** A standby that [stands in](bug-disk-given-up.md) acknowledges after up to two syncs. Back-pressure allows requests only 30 ms of backlog, so it took the disk for a full link, and each round lowered its limit.

**Fix.** While the primary asks for a stand-in, the period of back-pressure is longer by twice the most that the standby waits for its disk.

**Test.** `StandInWithSyncsOf.IsNotTakenForAFullLink`.

**Cost.** If the link really is the limit meanwhile, a commit may take 135 ms instead of 60.

**What the rig does not show.** Its runs shared their cores with much else, and the stalls vary too much to judge by: 5 to 34 s before, 0.3 to 13 s after, and 0.3 to 17 s with no fault at all.
Some of each kind lost associations. With the fix, requests were held back for at most 1.2 s in five runs, and for 6 s in one. On free cores, one such run with syncs of 16 ms stalled for 0.3 s and lost nothing.

Attacked: the test fails without the fix. Otherwise only read; the rig was not run.
