# `Finish` said yes for commits that no gateway had

Review: new, found by reading. Status: mended.

**How it showed.** With `auto_commit`, an instance was deposed or its lineage ended, and it called `Finish` before it had received that news. It got `kOk`, though what `Receive` had committed came again to its successor.

**Cause.** Those commits have no ticket. Without an ownership `Mark` made no request, and returned the last ticket, which was long accepted.

**Fix.** While `Deposed` or `Lost` waits, `Mark` returns a ticket that ends as one would that was open at that moment: `kNotOwner` or `kStateLost`.

**Test.** `LeavingTooLate.*`.

**Cost.** `Finish` then fails even if those commits had been accepted, since the library cannot tell.

Attacked: a tester broke it in Python, where an exception can keep a batch with that news from the application after the library has handed it over. `mark()` and `finish()` now raise while no event has been taken from such a batch
(`test_finish_fails_while_an_exception_keeps_the_news_of_a_deposition`).
