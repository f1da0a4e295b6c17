# A pause spoiled the peers' round trips, and a crash soon after took over 3 s

Review: B73. Status: partly mended.

**How it showed.** A standby to which the peers wrote was paused for 0.95 s, and died 1.5 s later. Messages waited 3.06 to 3.25 s, against 2.1 s without the pause.

**Cause.** The woken standby relayed the DATA that had waited. Its SACK told the peer that the round trip was 0.93 s, so the peer's next timeout skipped chunks.

**Fix.** After a long pause a follower drops new DATA as well as heartbeats, until a probe of its own has been answered. The peer resends it, and takes no sample from that.
A primary that wakes and is still the primary drops the heartbeats too. It takes the DATA, which would otherwise wait for a timeout that has backed off.

**Tests.** `Stalls.WokenPrimaryLeavesUnansweredAHeartbeatThatMayHaveWaited`, and `Standby.LeavesUnansweredTheHeartbeatsAndDataThatMayHaveWaitedThroughALongPause`, which used to demand that the DATA be relayed. In the drill the worst wait is now 2.13 s.

**Cost.** What waited in a standby for over 0.5 s now waits for the peer's next timeout.

**Still open.** A peer with a small window gets one window for each commit. The seed that showed that, `ports` 3412048933, passes now, but only because other changes have moved it.
`Stalls.KnownBugSendsThatWaitedOnlyForThePeerLeaveWithoutAnotherCommit` shows it.
