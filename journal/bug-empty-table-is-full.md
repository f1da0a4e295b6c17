# An empty table is "full"

**Found by** the outside test of the libraries (libraries-6). Version 2.0.1 has it too. Status: mended.

**How it shows.** With a `table_memory` of 8 MiB and eight workers, a value of 1.5 MiB gets `kTableFull` for as long as one tries, though the table is empty. With the default limit it takes over 100 workers, or a nearly full table.

**Cause.** Each worker gets the free room divided by the number of workers (`src/mailbox/server.cc`).

**Fix.** A worker that has no other changes on their way may use all that is free for one commit. Otherwise it keeps to its share.

To give every worker room for one largest commit would have let a stream of small ones exceed the limit too.

**Cost.** Workers that make such commits within the same 50 ms can together exceed `table_memory`. The gateway already bounds that at twice the limit, and drops a commit beyond it by a deposition.

**Tests.** `Tables.CommitThatExceedsAWorkersShareFitsIfThatMuchIsFree`, and `tests/outside/libraries/table_full_when_empty.py`.
