# A peer that closed just after a crash aborted, or got its messages a minute late

Review: B64. Found by an outside review. Status: mended.

**How it showed.** With plain multihoming, after one power cut, `tuned` and `carrier` peers aborted associations that they were closing. Sends to a `quick` one waited 65 s.

**Cause.** In SHUTDOWN-SENT usrsctp answers DATA with a SHUTDOWN to its primary address, which was the dead one. We heard only the few that its timer sent elsewhere, and each let out one congestion window, shrunk by our timeouts.

**Fix.** See `ClosingPeer`. While an address that the peer has used is dead, a SHUTDOWN lets out all that the peer's window allows. The last two chunks of each burst change places, because for a gap usrsctp also sends a SACK, and sends it to us.
We may not hear any SHUTDOWN for seconds, so a peer that answers a heartbeat and not DATA gets such a gap too.

**Tests.** `PeerClosesAfterACrash.*`. `Closing.ThePeersLetsUsFinishSending` now expects both of its last chunks, swapped after a handover.

**Cost.** Two departures from RFC 9260, listed in `src/sctp/README.md`: a closing association may send one peer's window without regard to congestion, and a timeout may be followed by two more packets.

**What is the peer's.** The close itself ends only when the peer's timer sends a SHUTDOWN to the live address, which took about 6 s with RFC 9260's timers. Its messages have arrived by then.
A peer that has not yet confirmed the survivor's address never sends there: see [that bug](bug-unconfirmed-survivor.md).

**Attempts that failed.** Lifting the congestion window alone leaves a queue larger than the peer's window, and a peer of whose closing we have not heard. Sending the gap at every timeout, without a heartbeat's answer, turned a dead peer's `never sent` into `unknown`.

Attacked: the drill `close-later-quick` still fails on some seeds (1 of 2), but only because it ends 0.2 s after the last message, with a close that awaits the peer's timer. Given 35 s more, five seeds of five passed:
no send waited over 0.7 s, and no close took over 6.2 s. The abort in `workers` seed 2611 is [another bug](bug-starved-packet-thread.md).
The loss of one of two networks [can still abort a close](bug-closes-that-meet-a-dead-path.md).
