# An application that read late was not told of a resumed WAL

Review: new, found by the simulator (`rollback`). Status: mended.

**How it showed.** A message that a restored WAL had forgotten came again, unflagged, with no `WalResumed` before it.

**Cause.** The application had not read since it attached. Meanwhile the lineage ended, and the library attached to the next, which had never been resumed. That wiped out the notice, though the old lineage's events still waited.

**Fix.** The library keeps one notice for each lineage whose events wait, and hands it out among those.

**Test.** `Inbox.TellsOfAResumedWal*`.

**Cost.** None.

Attacked: by unit cases. The first fix kept one notice for all. If the next lineage had been resumed, its notice came before the `Lost`, and not where it belonged (mended).
