# An association whose idle path has failed is listed as exposed only after half a minute

Review: W21 of [the ledger](ledger.md). Status: open.

**How it shows.** Every path through the standby fails, and 5 s later the association still counts on them, so `hitless associations --exposed` leaves it out.

**Cause.** Each association tests its own idle paths, every `heartbeat_interval_ms`. The pair's probes of each peer are quicker, but their verdict goes only into `protected`.

**A fix** would hand that verdict to the listing. It was not tried. That a stock Linux peer is listed though it would be quick cannot be mended, since a peer's timers cannot be seen.

**Test,** expected to fail: `TwoNetworks.KnownBugIdlePathsThroughTheStandbyShowSoonThatTheyHaveFailed`.
