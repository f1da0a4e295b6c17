# `fleet reload` and `fleet roll` passed over idle spares

Found by the outside test of the operator's work. Status: mended.

**How it showed.** Both said that all was done. A spare with old files or an old version showed only when it took a side, and left that pair unprotected.

**Cause.** They went by the pairs' records. An idle spare took no command, and ignored SIGHUP.

**Fix.** Once every pair is done, both treat each idle spare. The spare compares its files with the settings of the pair's machines, refuses if they differ, and otherwise connects to its arbiters anew. SIGHUP does the latter too. A roll runs its command for the spare, and waits for a new process.

**Rejected.** Checking the spares first. One outdated spare would then hold up an urgent change of hundreds of pairs.

**Tests.** `tests/operations/test_idle_spares.py`.

**Cost.** A roll's command that cannot reach a spare now fails, after all the pairs are done.

**What the outside test of the fix found.** A reload with a bad file went back to the settings of the spare's start, and logged success. It is now refused. A roll restarted a spare that was in maintenance, and now passes it over.
