# An association whose peer has not confirmed the survivor's address is aborted

Review: B71 (its second half), and what B64 leaves. Status: partly mended.

**How it shows.** Plain multihoming, and a peer without ASCONF. An association opens while the standby is down, and the primary dies just after the standby is back. In such a drill, one or two of 60 associations are aborted by their peers.

**Cause.** A peer sends DATA and SHUTDOWN only to addresses that its own heartbeat has confirmed (RFC 9260, 5.4), and usrsctp asks about once a second. It can use up its retransmissions on the dead address before it asks again.

**Fix.**
- A successor sends three COOKIE ACKs, 0.4 s apart, to a peer that has never written to it. Each [clears usrsctp's error count](bug-peer-never-resends.md), so the peer lasts until its next heartbeat.
- A node that has just started keeps the peers' first heartbeats for 0.2 s, and has them answered once it is the standby.
- The primary repeats the standby's answer to usrsctp's first heartbeat from its own address. In `cuts-twins`, a standby that could not send had left its address unconfirmed.

**Tests.** `RoundTripSamples.StandbysAnswerIsRepeatedFromOurOwnAddress`, `RealUsrsctp.PeerThatHasNotReachedTheSurvivorIsGivenTimeTo` and `Stalls.HeartbeatThatComesJustBeforeTheStandbyServesIsAnswered`.

**Cost.** Three packets for each such association at a takeover.

**Still open: a peer that closes in that second.** The drill still failed with three seeds of four, as it did before. In the four aborts that we read, the peer's last heartbeat had come 59 ms or more before the standby served. Its process needs about 26 ms for that.
Three of the peers were closing, and the fourth fits that. A closing usrsctp sends no more heartbeats, so it never confirms the address, and it [aborts after five times RTO.Max](bug-closes-that-meet-a-dead-path.md) whatever it is sent.
A plain endpoint whose second address had been down would fare the same. The remedy is adoption, which `hitless init` chooses.
In `cuts-twins` seed 831, three of the four aborted closes were of peers whose heartbeats to the other address had all gone unanswered. The fourth ran out of its 0.6 s while it tried the dead address.
`test_drill_passes[unconfirmed-survivor-2]` and `test_promises_are_kept[cuts-twins-831]` show it, but only by chance, so they are not run.

**Considered, and not built.** A SHUTDOWN ACK unasked would end such a close. But we never hear the SHUTDOWN, so established peers would get it too, and may take it for a protocol violation.

Attacked: in three runs of `cuts-twins`, the only abort was each time of a closing peer whose first heartbeat had met the other machine while it was cut off. The kept heartbeats were only read.
