# A command aborts when its reader has gone

Review: new, found by [following the runbook](procedures-followed.md). Status: mended.

**How it showed.** `hitless associations | head` ended with "terminate called after throwing an instance of 'std::system_error'" and SIGABRT. The gateway is not affected.

**Cause.** `main` ignores SIGPIPE for every command, for the gateway's sake, and `fmt::print` throws when a write fails.

**Fix.** The command exits with a failure, and says nothing. That has no cost.

**Test.** `test_a_long_listing_does_not_abort_when_its_reader_has_gone`.
