# A spare can claim a side that it will not serve

Review: W23 and E24 of [the ledger](ledger.md). Status: open.

**How it shows.** A spare that is restarted with a claim on its way claims a second side. One whose gateway cannot start claims a side all the same.
That pair stays unprotected, and says so, until the side is offered again after `vacant_after_ms`. A spare that forgets its claim at each failed start can win again.

**Cause.** A spare notes its side on its disk only after it has won, and tries its configuration only then.

**A fix** would note the claim before sending it, and check the configuration first. It was not tried.

**Tests,** expected to fail: `SpareSearch.KnownBugClaimsNoSecondSideAfterARestartWithAClaimOnItsWay` and `test_spare_whose_gateway_cannot_start_claims_no_side`.
