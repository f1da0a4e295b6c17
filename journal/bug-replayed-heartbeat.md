# A replayed heartbeat made two primaries

Review: B20. Found by an outside review. Status: mended.

**How it showed.** A heartbeat was recorded in failsafe mode, before the pair was wiped. Replayed during a cut, it let the primary drop its standby without the arbiter, while the standby
took over. Of 300 SACKed messages 20 arrived. Replays of an earlier process's heartbeat also delayed a takeover by 1 s.

**Cause.** Once the mate was silent, any heartbeat of another process replaced all that we knew of it, though it answered nothing.

**Fix.** Another process is listened to only once it has echoed a recent stamp of ours that no other has. Until then we only echo its stamp. A promise counts only for the cluster that its heartbeat names.
The format has not changed.

**Test.** `Pair.RecordingOfAnotherProcessSaysNothing`, `Standby.HeartbeatOfAnEarlierProcessDoesNotMakeAReplayCountForLonger`.

**Cost.** A node learns the record from a mate that has just started one round trip later, and not at all from one that has never heard it.

Attacked: the reproducer was run again, and the leases were read for a replay that prolongs them. It held.
