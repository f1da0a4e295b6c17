# An orderly stop lost the last copy

Review: B1, B2, B3, B4. Found by an outside review. Status: mended.

**How it showed.** SIGTERM lost up to 100,210 SACKed messages, and every process exited with 0. There were four ways.
With the arbiter away, a primary wrote no WAL. A primary handed over to a standby that was dead or stopping, and left. A node that was not
primary left at once, even with the last copy or a spool that was only in memory. And a stop gave up after 8 s, however far its WAL was.

**Cause.** The daemon decided when to exit, by role and by the clock. It never asked who had the state, and the simulator never ran it.

**Fix.** `node::Departure` decides, in the core. A node leaves when a mate that is not stopping, and whose disk is not known to fail, has answered a fresh heartbeat as the primary of its lineage with a whole WAL,
or when its disk has all that it holds. A primary that cannot hand over takes no more input and writes the WAL that the record names, whoever else follows it.
Any other node takes over if it can, and otherwise writes a provisional spool. It used to give up after 30 s without progress of the disk, which freed the last copy by our own choice. Now it stays, and raises `stop_held_up`. The price is a shutdown that waits for an operator.
The daemon asks systemd for time while the node runs, so a gateway that hangs is still killed. The test has only a socket in its place. By hand, under systemd 252 on Debian's kernel with the packaged unit,
a single gateway whose sync took 20 s stopped in 21 s with all 20 messages in its spool. With `NotifyAccess=none` systemd killed it, and there was no spool.

**Tests.** `Stopping.*` in `tests/node`, `tests/operations/test_stopping.py`, and the simulator's class `stops`, which checks every exit against the copies that are left.
The four mutants `stopping-*` bring back one way each.

**Cost.** A stop can take as long as the disk needs, and peers get no answer while a primary saves. A second SIGTERM no longer cuts it short.
When both nodes stop, both write, and the standby's spool lies there until it has caught up again. Heartbeats have one more flag, `stopping`, which an earlier version
ignores. A mate of that version still leaves as it used to.

**A failed attempt.** At first a stopping standby still relieved a primary that gave way, and then handed the role back, for ever (1 seed of 8,000).

**Attacked, and broken.** With memory alone a node left as soon as its mate served, before that had a WAL. One power cut then lost every unread message (`stop-and-fail-memory`, about 10,000 each time).
Now a primary writes a WAL when it hears that its mate is stopping, and the mate stays as its standby until that is whole. After 10 s it spools instead, as it does at once beside the version before, which writes none.
With `wal.optional` it leaves then. The cost is the time for that WAL. The tests are `Stopping.*MayDieTheMoment*` and those that follow them, and the simulator now wants a disk to have each message at an exit.

That fix broke in turn. A primary whose disk had just filled gave up its whole WAL, in the moment before it noticed that its standby had left, and a power cut lost 10,562 messages.
A mate that is stopping therefore no longer counts as a reason to spare the disk. Frozen and full disks, failsafe mode, catch-ups and a pair of two versions were tried under load too.
