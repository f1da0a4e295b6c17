# A standby discarded its spool while no disk had those messages

Review: new, found by attacking the stand-in. Status: mended.

**How it showed.** In a unit case, a standby with a provisional spool joined a primary whose disk was full. It discarded the spool before its [stand-in](bug-disk-given-up.md) was written, so the death of both would have lost what it held.

**Cause.** A whole copy in memory was enough to replace a spool, though not a WAL.

**Fix.** If the primary means to have a WAL, the spool stays until that or the stand-in is whole.

**Test.** `WalBesideItsStandby.*ItsSpoolUntilTheStandInIsWhole`, and a mutant.

**Cost.** The spool keeps its room for longer, which the stand-in may lack. If both die meanwhile, it repeats, flagged, what has been consumed since.

Attacked: 200 new seeds each of `outage`, `stops` and `rejoin` passed. Otherwise only read.
