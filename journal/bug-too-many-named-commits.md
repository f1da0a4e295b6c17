# A filling WAL's commits were forgotten beyond 300,000 ranges

Found by reading the code (K15). Status: mended.

**How it showed.** Beyond that number a spool's head named no commit at all, so all of those messages came again, flagged.

**Cause.** The names were in the head's origin, which every frame of the head repeats, and a frame has a limit.

**Fix.** Names that have no room there go among the head's releases, which come in pieces and have no limit. They name an association by its id, so the filter of releases tries both names.

**Cost.** None below 4 MiB of names. Above that, they pass through the log as releases do.

**Tests.** `SealsEvidence.CommitsOfAPartialCopyHoldHoweverManyRangesNameThem`.
