# With memory alone, an orderly stop and one power cut lose what was unread

Review: new, found by `make promises`. Status: open.

**How it showed.** With `wal.always = false` and 20 MB unread, one gateway gets SIGTERM and exits, and the other loses power within some milliseconds. About 10,000 SACKed messages
were lost in each of 8 such faults of 18, and the application was told. With the WAL written always, as it now is by default, the same faults lost nothing.

**Cause.** A stopping node leaves as soon as its mate serves. That mate's WAL is only beginning to fill, which takes as long as its disk needs for the backlog. So the node
frees a whole copy that it could have kept.

**A fix to try.** Leave only when the mate's WAL is complete, and otherwise spool. None has been tried.

**Test.** `make promises PROMISES=stop-and-fail-memory` fails every time. It needs root and a minute, so it is not in `make test`.
