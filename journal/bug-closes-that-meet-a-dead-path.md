# A peer aborts its graceful close when our answer takes a dead path, or waits

Review: new, found by `make promises`; akin to B64 and B69. Status: partly mended.

No message was lost in any of these. The peers that were traced had `carrier` timers.

- **A multihomed peer's source address cannot be reached.** Our SHUTDOWN reached its other address. But SHUTDOWN COMPLETE answers to where the SHUTDOWN ACK came from, and so do
  the answers to its repeats. The peer aborted after its tenth repeat, and the application had been told of a graceful close. `multihomed-one-way` failed in 2 runs of 2.
  **Mended:** SHUTDOWN COMPLETE now goes to each of the peer's confirmed addresses, since a successor does not know which path works. `Closing.OursEndsForAPeerWhoseSourceAddressWeCannotReach` and
  `ClosingGaps.SuccessorEndsOursForAPeerWhoseSourceAddressItCannotReach` show it. It costs a packet for each address, and if those are lost too the peer still aborts.
  Attacked: the first form held for crossed SHUTDOWNs, and sent nothing to an unconfirmed address. The present one was only read; `multihomed` 81407 passed.
- **Two signaling networks.** After one `kill primary` three closes were aborted, and one more at the loss of a network, in `two-networks` seed 3103. In the first that was traced, the peer had
  acknowledged everything, and no SHUTDOWN ACK was on the wire until 0.48 s later. In the other, DATA that was accepted during the close took 0.3 s to find a path.
  After the kill the new primary answered other packets up to 0.8 s late too, which fits [a starved packet thread](bug-starved-packet-thread.md). At the loss of the network it reacted to none of the peer's six SHUTDOWNs, and why is not known.
- **Back-pressure alone.** A burst of 400 MB on a link of 1 Gbit/s held one SACK for 0.7 s, with no fault, and that peer aborted its close (`holding` seed 3101).

**What is the peer's.** usrsctp aborts a close five times RTO.Max after it began (T5-shutdown-guard, RFC 9260, 9.2), which is 0.6 s with carrier timers. Nothing that it is sent puts that off:
`RealUsrsctp.ClosingPeerAbortsAfterFiveTimeoutsThoughItHearsFromUs`. So any endpoint that needs longer to find a path, or to finish sending, is aborted. The wait behind back-pressure is ours.
Linux has the same guard: it aborted one close at 2% loss, when a chunk of ours was lost twice.

**The attempt that failed.** We answered each repeated SHUTDOWN with a COOKIE ACK, which clears usrsctp's error count. It aborted all the same.

**Tests** of the two that are open. `test_promises_are_kept[two-networks-3103]` and `[holding-3101]`. They show it by chance, since a close must meet the fault, so they are not run. Seed 3103 has passed twice since the starved thread was mended.

A successor never sends from the address that it has adopted. In one run of `multihomed` that was the only path that worked both ways, and a close was aborted. That has no test of its own.
