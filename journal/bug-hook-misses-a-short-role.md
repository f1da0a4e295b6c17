# The role hook missed a short role

Review: W24 of [the ledger](ledger.md). Found by the authors, whose documents admitted it. Status: mended.

**How it showed.** A single gateway's hook heard `primary stopped`, though its log said "Now primary, was joining".

**Cause.** The daemon looked at the role once a turn.

**Fix.** The node reports each change where it logs it.

**Test.** `test_hook_hears_even_a_role_that_ends_within_a_turn`, which fails without the fix.

**Cost.** One more run of the hook for each such role. A process that is killed runs no hook, and none is promised: `stopped` follows only an orderly stop.

Attacked: by stopping a single gateway, a lone primary, a primary and a standby, each with a hook that hangs. The roles came in order, and each ended in 1.1 s but the primary, which took 11 s: the hook for `standby` begins before the exit, and has its 10 s while the mate serves.
