# A second machine with a live node's name no longer stopped

Review: new, found by `make promises`. Status: mended.

**How it showed.** At c223497 such a machine stopped with `side_taken` after 3.5 s, 4 times of 4. At f1f1ec9 it was still running after 10 s, 4 times of 4, and had logged nothing since its start.
It had link and management addresses of its own, and the pair's calls were not affected.

**Cause.** A node knocked only at a record that stood still, and a primary that has a WAL renews the record at every poll. So the bug was there with `wal.always`
before 53a763f made that the default. A frozen standby that woke after it had been replaced never stopped either, for the same reason.

**Fix.** Renewals of a record that names a standby do not put off a knock (`Knock::WithoutNews`). They still put off the end of a lineage.

**Test.** `SecondMachine.IsRefusedThoughThePrimaryKeepsRecordingItsWal` and `ReplacedStandby.ThatWakesChangesNothingAndStops`, which fail without the fix, and `make promises PROMISES=impostor`.
All the tests of `tests/pair` were run once with `wal_always`. Five others failed, each only because it demands that the record is not written, or that there is no WAL.

**Cost.** [A false `side_taken`](bug-false-side-taken.md) that needed `wal.always = false` can now come with either.

Attacked: with 1,700 random histories of restarts, pauses, cuts and late swaps under equal timers. None gave a false `side_taken`, or ended a lineage whose primary ran and reached the arbiter. Unequal timers gave the case above.
