# While the primary's disk was given up, a standby's disk of 16 ms stalled messages for seconds

Review: new, found by attacking the stand-in. Status: mended.

**How it showed.** In the rig's `slow-disk` with syncs of 16 ms, the primary's disk was full for 15 s. Messages stalled for 12 and 34 s in two runs, and 29 associations failed in one. With no fault the worst stall was 0.3 s.

**Cause.** A standby that [stands in](bug-disk-given-up.md) acknowledges after up to two syncs. Back-pressure allows requests only 30 ms of backlog, so it took the disk for a full link, and each round lowered its limit.

**Fix.** While the primary asks for a stand-in, the period of back-pressure is longer by twice the most that the standby waits for its disk.

**Test.** `WalBesideItsStandby.ThatIsGivenUpHasAStandInWhoseDiskIsNotTakenForAFullLink`.

**Cost.** If the link really is the limit meanwhile, a commit may take 135 ms instead of 60.

**Not mended by this.** With syncs of 19 ms, just short of where a primary gives its disk up, that load stalled for 8 s with the fault and for 17 s with none, on cores that were shared.
