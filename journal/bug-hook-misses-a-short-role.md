# The role hook missed a short role

Review: W24 of [the ledger](ledger.md). Status: mended.

**How it showed.** A single gateway's hook heard `primary stopped`, though its log said "Now primary, was joining".

**Cause.** The daemon looked at the role once a turn.

**Fix.** The node reports each change where it logs it.

**Test.** `test_hook_hears_even_a_role_that_ends_within_a_turn`, which fails without the fix.

**Cost.** One more run of the hook for each such role. A process that is killed runs no hook, and none is promised: `stopped` follows only an orderly stop.
