# A former primary that was restarted as a single gateway resumed its stale WAL

Review: new, found by attacking [the stand-in](bug-single-gateway-resumes-a-stand-in.md). Status: partly mended.

**How it showed.** With `wal.always`, a primary died, and its successor SACKed more and died too. The first machine was restarted as a single gateway. It resumed the lineage, without what the successor did.

**Cause.** Only the arbiter's record shows that there was a successor, and a single gateway took its WAL's word for the record.

**Fix.** A WAL is [resumed only at home](bug-primary-believes-the-former-store.md), and a single gateway is not the home of a pair's. It spools that WAL, and begins another lineage.

**Test.** `WalOfAFormerPrimary.IsNotResumedByASingleGateway`, and a mutant.

**Cost.** The last primary cannot show that it was the last, so its associations end too if it is made a single gateway. No document promised that they would last.

**Limit.** A WAL that c223497 wrote does not tell, and is taken at its word: otherwise every upgrade of a single gateway would end its associations. Nothing else in its `state_dir` tells either
(`*.KnownBugOfAnEarlierVersionIsNotResumedByASingleGateway`).

Attacked: by that test, and by reading. Nothing else was found.
