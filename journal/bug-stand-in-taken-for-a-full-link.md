# While the primary's disk was given up, a standby's disk of 16 ms stalled messages for seconds

Review: new, found by attacking the stand-in. Status: mended.

**How it showed.** In the rig's `slow-disk` with syncs of 16 ms, the primary's disk was full for 15 s. Messages stalled for 5, 12 and 34 s in three runs, and 29 associations failed in one. With no fault the worst stall was 0.3 s.

**Cause.** A standby that [stands in](bug-disk-given-up.md) acknowledges after up to two syncs. Back-pressure allows requests only 30 ms of backlog, so it took the disk for a full link, and each round lowered its limit.

**Fix.** While the primary asks for a stand-in, the period of back-pressure is longer by twice the most that the standby waits for its disk.

**Test.** `WalBesideItsStandby.ThatIsGivenUpHasAStandInWhoseDiskIsNotTakenForAFullLink`.

**Cost.** If the link really is the limit meanwhile, a commit may take 135 ms instead of 60.

**What is left.** All these runs shared their cores with much else. With the fix, back-pressure fell from 2 to 14 s to at most 1.2 s, but four runs still stalled for 0.3, 4.3, 4.4 and 7.3 s, and one with syncs of 25 ms
for 5 s, losing an association. That is not traced. With syncs of 19 ms, just short of where a primary gives its disk up, the same load stalled for 17 s with no fault at all.
