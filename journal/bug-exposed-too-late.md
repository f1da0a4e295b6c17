# An association whose idle path had failed was listed as exposed only after half a minute

Review: W21 of [the ledger](ledger.md). Found by the authors, whose documents admitted it. Status: mended.

**How it showed.** Every path through the standby failed, and 5 s later the association still counted on them, so `hitless associations --exposed` left it out.

**Cause.** Each association tests its own idle paths, every `heartbeat_interval_ms`. The pair's probes of each peer are quicker, but their verdict went only into `protected`.

**Fix.** The listing strikes out a machine that is cut off, or that has a verdict against it and misses that peer (`SelfTest::Amend`). So that such a machine can still be drained, the cost of losing a machine now asks only for the other's paths.

**Test.** `StandbyWithBrokenPort.IdlePathsThroughItShowSoonThatTheyHaveFailed`. It replaces a test of the engine alone, which never sees the probes.

**Cost.** None. The single paths in the listing still show the engine's own, slower, state. That a stock Linux peer is listed though it would be quick cannot be mended, since a peer's timers cannot be seen.

Attacked: only read. The new test allows 2 s where the old allowed 5.
