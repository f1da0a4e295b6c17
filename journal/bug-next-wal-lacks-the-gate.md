# A standby that was lost just after a WAL had been given up let messages be confirmed that no disk had

Review: new, found by `swarm` seed 1500020353. Status: mended.

**How it showed.** The primary's disk filled, and it gave up its WAL. The standby had the waiting messages in memory, and paused before its [stand-in](bug-disk-given-up.md) had them.
The primary dropped it, began a new WAL, and confirmed them at that WAL's first sync. The death of both machines just then lost 499 of 502 SACKed messages in a test.

**Cause.** A new WAL is first given what the standby has not acknowledged. What the last WAL had failed to write came only with the snapshot, and output did not wait for that.

**Fix.** If nothing has passed the gate since the give-up, a lone primary's output waits until its new WAL is whole, as it does after a failed write.

**Tests.** `StandbyThatEndsAStall.AndIsLostAtOnce*`, and the mutant `next-wal-lets-out-what-the-last-failed-to-write`.

**Cost.** In that case traffic stalls for one snapshot to the disk.

Attacked: by 144 scripted cases, with a disk that is sound, slow, full or hung, a standby that returns or not, and an arbiter that stays or goes. The fix added at most one sync's stall, and no lasting one. Both mutants of its lines are caught.
