# A spare ignored every offer once the arbiter had gone back in time

Found by the outside check of the clients' record. Status: partly mended; [the known issues](../docs/known-issues.md) have the rest.

**How it showed.** The arbiter came back with an older folder. A machine died later, and the primary logged `no_spare` beside an idle spare.

**Cause.** The spare took every lower revision for a late answer.

**Fix.** Only an answer to a request that was made before the present reading came can be late. Any other is believed, though it is no sign that the primary lives.

**Tests.** `SpareSearch.HeedsAnOfferInAStoreThatHasGoneBackInTime` and `TakesNoLateAnswerForAStoreThatHasGoneBackInTime`.

**What remains.** A primary posts an offer only in an empty store. By the code, a lone one whose arbiter comes back older gets no spare until that is emptied, or its mate returns.
