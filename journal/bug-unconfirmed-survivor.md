# An association whose peer has not confirmed the survivor's address is aborted

Review: B71 (its second half), and what B64 leaves. Found by an outside review. Status: partly mended.

**How it shows.** Plain multihoming, and a peer without ASCONF. An association opens while the standby is down, and the primary dies just after the standby is back. In such a drill, one or two of 60 associations are aborted by their peers.

**Cause.** A peer sends DATA and SHUTDOWN only to addresses that its own heartbeat has confirmed (RFC 9260, 5.4), and usrsctp asks about once a second. The pair said "protected" before it had.

**Fix.**
- The pair has the flaw `unconfirmed` until those peers have asked, for at most 3 s (`node::Confirmations`). Each node tells the other that it waits. A peer that takes longer is listed as exposed.
- A successor sends three COOKIE ACKs, 0.4 s apart, to a peer that has never written to it. Each [clears usrsctp's error count](bug-peer-never-resends.md), so the peer lasts until its next heartbeat.
- A node that has just started keeps the peers' first heartbeats for 0.2 s, and has them answered once it is the standby.
- The primary repeats the standby's answer to usrsctp's first heartbeat from its own address. In `cuts-twins`, a standby that could not send had left its address unconfirmed.

**Tests.** `StandbysReturn.*`, `RoundTripSamples.StandbysAnswerIsRepeatedFromOurOwnAddress`, `RealUsrsctp.PeerThatHasNotReachedTheSurvivorIsGivenTimeTo` and `Stalls.HeartbeatThatComesJustBeforeTheStandbyServesIsAnswered`.
`cuts-twins` strikes only a protected pair. With seed 831 it had lost four associations, and now passes.

**Cost.** Without adoption, "protected" returns about a second later under churn, and 3 s later if some peer never probes one machine. The commands that stop a primary wait for it. Three packets for each such association at a takeover.

**What remains is the peer's: a close before then.** The ABORT itself is not prevented if the primary dies in that second. A closing usrsctp stops its heartbeats, sends each SHUTDOWN to a confirmed address, and
[aborts after five times RTO.Max](bug-closes-that-meet-a-dead-path.md). Only an answer with the nonce of its last heartbeat, or a handshake, would confirm ours, and that heartbeat reached nobody.

A plain endpoint does no better. We gave `hitless-drill --baseline` the workload of `test_drill_passes[unconfirmed-survivor-2]`, with the second fault 10 ms after the first had ended. It lost one or two associations with six seeds of eight.
The pair had lost some with three of four. The remedy is adoption, which `hitless init` chooses.

**Considered, and not built.** A SHUTDOWN ACK unasked would end such a close. But we never hear the SHUTDOWN, so established peers would get it too, and may take it for a protocol violation. Nor would we learn which of our last sends had arrived.

Attacked: a silence that only one node saw made the two disagree for 3 s, if some peer never probes. They now share the flaw (`StandbysReturn.NodesAgree*`); beside an earlier version they can still differ for that long.
It holds up neither a switchover nor a takeover (`StandbysReturn.HoldsUp*`). `cuts-twins` 9103 passed; an earlier run of it, which shared its cores with another, had lost 361 associations.

**The attempt that failed.** We built the SHUTDOWN ACK unasked, for peers that have not written to the successor and have none of our DATA outstanding.
With seeds 2 to 5, `unconfirmed-survivor` lost 2, 1, 0 and 0 associations, against 1, 2, 0 and 0 without it. With traffic there is nearly always such DATA, and a closing peer acknowledges the last of it only to the dead address.
