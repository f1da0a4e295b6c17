# A former primary that is restarted as a single gateway resumes its stale WAL

Review: new, found by attacking [the stand-in](bug-single-gateway-resumes-a-stand-in.md). Status: open.

**How it shows.** With `wal.always`, a primary dies, and its successor SACKs more and dies too. The first machine is restarted as a single gateway. It resumes the lineage, without what the successor did.

**Cause.** Only the arbiter's record shows that there was a successor, and a single gateway takes its WAL's word for the record.

**Not tried.** A WAL could say that a pair wrote it, and a single gateway spool any such WAL. That would also end the associations of the last primary, if that is made a single gateway.

**Test.** `WalBesideItsStandby.KnownBugOfAFormerPrimaryIsNotResumedByASingleGateway`.
