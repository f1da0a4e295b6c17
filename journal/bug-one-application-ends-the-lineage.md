# Nine bytes from any application ended every association

Review: B18. Status: partly mended.

**How it showed.** An application sent `LineageEnded`, or an `Attach` that was ahead of its empty mailbox. A healthy pair made a cold start, and the other applications lost all their associations.

**Cause.** The server took the application's word.

**Fix.** The word is kept with the connection, and ends the lineage only if every application says the same, or if the node has doubts of its own. It has those for
ten minutes after it has learnt of a resumption from a WAL or of a restored record (`node::Doubt`), and while it may have been superseded.

**Test.** `Refusals.OneApplicationsWordDoesNotEndALineageThatNothingElseSuspects`, `Refusals.WordOfAllApplicationsEndsALineage`, `Doubt.*`.

**Cost.** An honest application, one of several, that first reaches the node more than ten minutes late is not served until it is restarted. The alarm `stale_state` says so.
While the node has doubts, one application is still believed: it is the only witness of a forgotten commit.

**Not taken.** Giving that application a new mailbox would confine it always, but needs a new frame, and every library that exists would have to understand it.

**Still open.** While the node has doubts, one application still ends everybody's associations: `OneOfTwoApplications.KnownBugDoesNotEndTheOthersAssociationsAfterAResumption`.
A single gateway has them after each start. In a lineage that was ever resumed or restored, so has each new process. And a word that is not believed counts later, if doubts arise while its connection is open.

Attacked: by reading, for an old WAL that now goes unnoticed. A witness that is not believed is not served either, and its successor gets `WalResumed`. The test above shows what remains.
