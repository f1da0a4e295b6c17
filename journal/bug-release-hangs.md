# A replaced twin hung in `ReleaseSpool`

**Found by** the outside test of the libraries (libraries-1).

**How it showed.** After `hitless hand-over` the call never returned, and the instance bid no more.

**Cause.** The release was repeated only on the session's link. An instance that seems stuck attaches again only when it receives, and it was waiting for the release.

**Fix.** Releases, and the questions about last copies, go to whichever node serves the lineage (`Session::FindPrimary`).

**Cost.** None.

**Test.** `Spools.ReleaseIsAnsweredThoughItsOwnerIsReplacedAsStuckMeanwhile`.
