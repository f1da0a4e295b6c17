# With memory alone, an orderly stop and one power cut lost what was unread

Review: new, found by `make promises`. Status: mended.

**How it showed.** With `wal.always = false` and 20 MB unread, one gateway gets SIGTERM and exits, and the other loses power within some milliseconds. About 10,000 SACKed messages
were lost in each of 8 such faults of 18, and the application was told. With the WAL written always, as it now is by default, the same faults lost nothing.

**Cause.** A stopping node left as soon as its mate served. That mate's WAL was only beginning to fill, which takes as long as its disk needs for the backlog. So the node
freed a whole copy that it could have kept.

**Fix.** A primary writes a WAL when it hears that its mate is stopping, and the mate stays until that is whole, or else spools.
[The entry on stopping](bug-stop-loses-the-last-copy.md) has the cost, and a first version of this fix that broke.

**Tests.** `Stopping.*MayDieTheMoment*`, and `make promises PROMISES=stop-and-fail-memory`, which failed every time.
