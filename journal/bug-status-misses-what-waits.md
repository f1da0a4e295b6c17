# `status` and `fleet status` exited with 0 while messages or peers waited

**Found by** the outside test of the operator's tools (operator-9 and 10).

**How it showed.** Neither knew of a spool that waits for a machine. `fleet status` did not know of a pool without a backend either.

**Cause.** Each had its own list.

**Fix.** `Pair::WhyUnserved` serves both.

**Cost.** `fleet status` now also calls a pair `stalled` as soon as messages wait for an absent application, as `status` did.

**Test.** `Unserved.*`.
