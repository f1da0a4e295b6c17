# An association carried nothing inbound for 40 s, and nobody was told

Review: new, found by `make promises`. Status: mended.

**How it showed.** In one starved run of `plain`, three associations of `carrier` peers carried nothing inbound for the last 31 to 40 s, so 9,287 messages never arrived. None had been SACKed.
The peers had sent their last chunks to a machine that had just failed, and went on with heartbeats (the verdict, `git show d15bcc54:docs/results/promises/b9139b4.md`).

**Cause.** usrsctp 0.9.5 can end up with unacknowledged chunks and no retransmission timer, in two ways. Both need a round-trip estimate above RTO.Max, since a timeout passes over each chunk that is younger than the estimate.

- **It loses its timer.** After a timeout that resent nothing, it starts another only if its count of running timers is zero. The count stays one too high for good if a send restarts the timer while the timer's thread waits for the
  association's lock, as on a starved host. With a full congestion window it then sends nothing ever again. That is what the run looked like, though its records were gone before this was found.
- **It [forgets chunks](forgotten-holes.md)** that it had marked. If they are its last, no gap shows them.

**Fix.** See `Reassurance`. A peer's lone heartbeat, after 0.5 s without DATA, is answered with a COOKIE ACK as well. RFC 9260, 5.2.5 has the peer discard it. usrsctp also starts its timer if anything is unacknowledged.
The stall now ends with the peer's next heartbeat to the primary, once the chunks are older than its estimate.

**Tests.** `RealUsrsctp.PeerThatHasLostItsTimerSendsAgain` and `PeerThatHasForgottenItsLastChunksSendsThemAgain` run the library on virtual time, and force the race. Their twins drop the COOKIE ACKs, and the peer then stalls for the whole minute.

**Cost.** One more packet for each heartbeat of an idle peer, and a departure from the RFC.

**Considered, and not built.** A SACK restarts the timers only if it widens the window, and only for chunks in flight, so it would not cure the second way.

**Limits.** A peer that sends no heartbeats is not cured, nor one whose heartbeats reach only the standby.

`rated-holding` 81407, which had left 2,566 messages undelivered, now leaves none. It still stalled once for 6.6 s, [under its load](bug-load-costs-the-standby.md).

Attacked: Linux 6.1 discards the COOKIE ACK silently when established, in each closing state, and once closed. It is no longer sent after our SHUTDOWN ACK, when the peer may have gone.
`slow-disk` 81407, which had left 405 messages undelivered, passed.
