# An empty table is "full"

**Found by** the outside test of the libraries (libraries-6). Version 2.0.1 has it too. Status: open.

**How it shows.** With a `table_memory` of 8 MiB and eight workers, a value of 1.5 MiB gets `kTableFull` for as long as one tries, though the table is empty. With the default limit it takes over 100 workers, or a nearly full table.

**Cause.** Each worker gets the free room divided by the number of workers (`src/mailbox/server.cc`).

**Open.** The proposed fix is to allow one largest commit while that much is free. It has not been tried.

**Test,** expected to fail: `tests/outside/libraries/table_full_when_empty.py`.
