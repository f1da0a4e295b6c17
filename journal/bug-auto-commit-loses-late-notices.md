# With `auto_commit`, a late notice died with the owner that had just taken it

**Found by** the outside test of the last fixes (last-2).

**How it showed.** With `wal.always = false`, ten sends were unconfirmed at a blackout, and one machine was late. The owner took their late notices and was killed before its next `Receive`. No successor, list or spool had the sends.

**Cause.** Only the notices of an owner that commits by itself counted as held (`client::LateNotices`). With `auto_commit` the parked copy was withdrawn as soon as the notice was taken.

**Fix.** Such a notice stays held, and so parked, until the next `Receive` or commit. Meanwhile the client is readable, as it is while any other event waits for that `Receive`. The notice gets no `sequence` and does not come again after `Deposed`, since such a program discards nothing.
A notice that is taken between two ownerships still counts as told at once ([bug-late-notice-is-discarded.md](bug-late-notice-is-discarded.md)).

**Cost.** One more copy of each late notice. A program that deals with one and ends without another `Receive` or commit leaves it in the set-aside list.

**Tests.** `LateNoticeWithAutoCommit.*`, and `tests/outside/copies/auto_commit_loses_late_notices.py memory`.
