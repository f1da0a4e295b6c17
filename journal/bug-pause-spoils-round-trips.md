# A pause spoiled the peers' round trips, and a crash soon after took over 3 s

Review: B73. Found by an outside review. Status: mended.

**How it showed.** A standby to which the peers wrote was paused for 0.95 s, and died 1.5 s later. Messages waited 3.06 to 3.25 s, against 2.1 s without the pause.

**Cause.** The woken standby relayed the DATA that had waited. Its SACK told the peer that the round trip was 0.93 s, so the peer's next timeout skipped chunks.

**Fix.** After a long pause a follower drops new DATA as well as heartbeats, until a probe of its own has been answered. The peer resends it, and takes no sample from that.
A primary that wakes and is still the primary drops the heartbeats too. It takes the DATA, which would otherwise wait for a timeout that has backed off.

**Tests.** `Stalls.WokenPrimaryLeavesUnansweredAHeartbeatThatMayHaveWaited`, and `Standby.LeavesUnansweredTheHeartbeatsAndDataThatMayHaveWaitedThroughALongPause`, which used to demand that the DATA be relayed. In the drill the worst wait is now 2.13 s.

**Cost.** What waited in a standby for over 0.5 s now waits for the peer's next timeout.

## A small window was filled once for each commit

**How it showed.** `ports` 3412048933, and 14 of the first 600 seeds of `surges`, stalled for 3.0 to 3.6 s. Most had a peer with a window of 8 KB, which takes one chunk at a time of a larger message.

**Cause.** The DATA that a SACK made room for moved the horizon, and waited at the gate for that turn's commit.

**Fix.** When 16 chunks wait for the peer, the horizon moves 64 ahead. DATA under it reveals nothing newer, so it goes in packets of its own, and the gate lets those out with the turn that moved the horizon (`OutputGate::HoldWith`). They still need the lease, and every follower must have that turn.

**Tests.** `Stalls.SendsThatWaitedOnlyForThePeerLeaveWithoutAnotherCommit`, `OutputGate.OutputThatAnEarlierTurn...`, and the class `surges`.

**Cost.** Up to 64 chunks of a backlog that never left come back as *unknown* if the association fails, and a successor counts them as retransmissions. One chunk for each round trip is the peer's limit, and stays: one seed of 1,500 took 3.4 s on a path through a standby 20 ms away. So in that class each chunk that a peer takes into a full window excuses one round trip on the idle wires that it took, and no more.

Attacked: with every burst clearing its backlog, 52,500 seeds of 21 classes passed, `rollback`, `rejoin`, `outage` and `races` among them. So did an upgrade from the version before and back, with messages of 60 KB into windows of 16 KB. Without this fix, 25 of 2,500 seeds of `surges` fail. The excuse at first counted the link on every path, and so hid a wait for a commit (seed 3699).
