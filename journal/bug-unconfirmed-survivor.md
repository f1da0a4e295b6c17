# An association whose peer has not confirmed the survivor's address is aborted

Review: B71 (its second half), and what B64 leaves. Status: open.

**How it shows.** Plain multihoming, and a peer without ASCONF. An association opens while the standby is down, and the primary dies just after the standby is back. In two runs of such a drill, two of 60 associations were aborted by their peers each time.

**Cause.** In the capture, the peer's one heartbeat to the standby's address came a few milliseconds before the standby served. A peer sends DATA and SHUTDOWN only to addresses that its own heartbeat has confirmed (RFC 9260, 5.4).
usrsctp did not ask again before it had used up its retransmissions on the dead address. The survivor's DATA and heartbeats reached it all the while, and changed nothing.

**What is left to try.** Only the peer's heartbeat can confirm an address, so the remedy is adoption, which `hitless init` now chooses. The pair could also answer the heartbeats that a node heard while it was catching up.

**Tests.** `Stalls.KnownBugHeartbeatThatComesJustBeforeTheStandbyServesIsAnswered`. `test_drill_passes[unconfirmed-survivor-2]` shows the abort only if a handshake falls in that moment, so it is not run.
