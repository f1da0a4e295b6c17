# `spool export` gave, with no flag, what the application had handled

**Found by** the outside test of the operator's tools (tools-8).

**How it showed.** An application had 100 messages in hand when both machines lost power, and finished them. The export had all 100
without `maybe_seen`.

**Cause.** The spool says which messages were offered. The library heeded that, and the export did not.

**Fix.** The export flags each offered message, and each send. The command cannot leave them out: only the instance knows what it
has finished, and it may have ended.

**Cost.** None.

**Test.** `SpoolExport.FlagsWhatAnInstanceMayHaveHadInHand`.
