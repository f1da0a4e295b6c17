# One hung Diameter server stopped the other backends' peers

Found by the outside test of the proxy: proxy-8, A4, K64.

**How it showed.** Its open requests took all 256 MiB, and the others' watchdogs waited for 13 s. Each takeover also began a request's 30 s anew, and the 10 s after which a move has held.

**Cause.** There was one budget, and the timers were not stored.

**Fix.** A backend may always have its share of the budget. Both times go by `Clock`, which is in the checkpoint.

**Test.** `Bridges.BackendThatAnswersNothing*`, `Bridges.MoveThatHasHeld*`.

**Cost.** The table may reach twice the budget. The pool commits once a second while something is timed.
