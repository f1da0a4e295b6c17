# A returning standby freed what a put-back WAL had forgotten

Review: new, found by an attack on B12. Status: mended.

**How it showed.** Both nodes hold a SACKed message. The standby pauses, and the primary resumes from a WAL that was put back to before that message. One peer of several gives the WAL away,
which ends only its own association. The standby returns, catches up, and frees the only copy of the message.

**Cause.** A whole copy of a later epoch was taken to be a later one, though it had branched off before the end of the old one.

**Fix.** A primary tells its follower how far its WAL is synced (`link::Synced`), and the follower repeats that in every `Hello`. The state lists where the lineage was resumed (`node::Resumptions`).
If a resumption fell short of that mark, the primary feeds the follower nothing, raises `wal_rolled_back`, and ends the lineage. Both copies go to the spool, flagged, and the application gets `Lost`.
A provisional spool carries the mark through a restart, and a node that is stopped before it has been heard writes one.
Output waits until the standby has acknowledged a batch that was sent after the news of its sync, an empty one if need be. So the standby knows of every sync that anything has revealed.
While output waits for no standby, the mark in the record that drops or admits one does that work.
An honest WAL always reaches the mark, so facts that were never synced raise no alarm.

**Tests.** `WalThatWasPutBack.LosesNoMessageThatTheStandbyHas*`, `*WhoseSyncTheStandbyNeverHeardOf`, `ProvisionalSpool.*`, `Spools.ProvisionalOneKeepsTheMark*`, `HonestWal.*`, and mutants. The simulator's `rollback` class had always cut the standby's power, and let any whole copy of a later epoch replace a letter.
Now the standby may sleep through the rollback or be stopped, a letter of the forgotten moment is replaced by nothing, and a mate that calls a sound WAL old fails any class.

**Cost.** With `wal.always` a commit takes a sync and then a round trip, where it took the longer of the two.
Every association ends when such a standby returns, however late, and even if the WAL forgot no message. The link carries 21 more bytes for each sync. `Hello`, the end of a snapshot and the frames of a spool have one more field.
A standby that is stopped between an honest resumption and its catch-up writes a spool that it later discards.
With an earlier version on either side there is no proof.

**Rejected,** by reading. To spool the copy while the lineage goes on: the library reads only spools of ended lineages, and most of that copy is still in the live mailbox and send queues.

What a primary confirms after it has dropped its standby is in the WAL alone, and [is lost with it](bug-old-wal.md).

Attacked: no false accusation in 120 random honest crashes, which do catch a mark that is off by one. The wait for the receipt failed none of 5,000 new seeds, nor the rig's `upgrade` from c223497, nor the drills `poor-link`, `link-fallback`, `hiccups`, `switchover` and `resume` on disk.
