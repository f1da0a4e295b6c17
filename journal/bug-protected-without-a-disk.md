# A pair said "protected", and `drain` let the standby go, while the primary had given up its disk

Review: new. Found by a tester. Status: partly mended.

**How it showed.** The primary's disk took 300 ms for a sync, wrote 1 MB/s, or hung. `status` said "protected", `doctor` passed the disk, and `drain` said that the standby might be stopped.
Stopping it stalled traffic for 10 s or more, and ended 17 to 175 associations. No SACKed message was lost.

**Cause.** The WAL is given up for what the disk does under load. The flaw `primary-disk` came only from the self-test, one block a second, which such a disk passes.

**Fix.** A primary that gives up its disk again within a minute of trying it has that flaw, until a try has lasted three times `wal.slow_ms`. Its heartbeats say so, in a field at their end.
The flaw is only reported: it bears on no switchover, and on nothing that a stopping node decides. After a first give-up, `drain` on the standby and the start of `fleet roll` wait for the next try, and so for the verdict.

**Tests.** `VerdictOnDisk.*`, `Roll.AwaitsTheVerdictOnADiskThatWasGivenUpOnce`, and a mutant.

**Cost.** The flaw outlasts the trouble by the rest of the pause, which is 1 to 30 s, and by 1.2 s. A pair whose disks are both too slow is never protected, and needs `--force` for a drain of the standby or a roll. A tester saw that with syncs of 25 ms, though the primary then served alone with a stall of 0.3 s.
So the rig's `slow-disks-rejoin` and `slow-disks-both` now accept that one flaw. As with any flaw, a routed site repeats no trial of its routes meanwhile.

**Still open.** One give-up is taken for a hiccup, or every late sync would be an alarm: `VerdictOnDisk.ThatIsGivenUpOnceIsNoFlaw`. So `status` is wrong until the second, 0.9 s later if the disk hangs.
`VerdictOnDisk.KnownBugThatStaysTooSlowIsAFlawFromItsFirstGiveUp` is expected to fail.
A standby's disk is judged without load, so a drain of the primary can still leave the traffic on one that is too slow.

Attacked: pauses and freezes of every process raised no flaw, one stall of the disk left it for 1.7 s at most, and it hindered no takeover or switchover. But disks that take 25 ms for a sync have it for good, though the primary could serve alone.
Someone who did not write `standing_flaws` found it as strict as before, except that it would accept a `primary-disk` from the self-test too. Neither scenario logged `disk_unfit`.
