# A successor's first output waits behind all that its stand-in has queued

Review: new. Found by a tester. Status: mended.

**How it showed.** Both disks wrote 15 MB/s, and 60 MB were unread. The standby was restarted, and the peers sent 60 MB more meanwhile. The primary gave up its WAL at the admission, and was killed 1 to 3 s later.
Traffic stalled for 3 to 5 s, and peers aborted 285 to 336 of 400 associations. No SACKed message was lost. The same crash 12 s later cost 161 ms. Four scenarios at 50 and 100 MB/s stalled for 1.1 s at most.

**Cause.** A [stand-in](bug-disk-given-up.md) that is late no longer keeps back acknowledgements, and has no back-pressure. So it queues writes at the link's speed for 400 ms, until it is given up, and those writes go on.
In the rig they were 34 MB and more. The successor's WAL is synced after them. They may also be the only way of those SACKed messages to any disk.

**Tests.** `StandInBehindABurst.KnownBugDoesNotHoldUpTheSuccessor`, in which the successor's first SACK takes 3.6 s. The fixture's other cases pass, and two of them forbid a cure that only writes less.

**What failed.** Both were tried in that fixture alone, with a limit of a tenth of its burst.

- We gave the stand-in up by bytes queued as well as by time. The stall fell to 1.2 s. But if the successor died after its first SACK, 632 of 1,004 SACKed messages were lost, and now none is. If both died 4 s after the burst, 322 were lost, and now none is.
- We let the standby keep back acknowledgements while more than the limit was queued. SACKs then stopped with both machines alive, until the stand-in was given up for its delay, and the whole burst was SACKed all the same.

**Not tried.** The acknowledgement could tell the primary how much the stand-in has queued, and the primary hold back input as it does for its own WAL. That changes the protocol, and lets a bad disk on the standby slow the peers.

**How it ended.** [Both machines now write the log](two-disks.md). While only the standby's disk works, each SACK waits for it, so no confirmed message is in its queue (`TwoDisks.SuccessorHasNoQueue*`).
