# A peer aborts its graceful close when our answer takes a dead path, or waits

Review: new, found by `make promises`; akin to B64 and B69. Status: partly mended.

No message was lost in any of these. The peers that were traced had `carrier` timers.

- **A multihomed peer's source address cannot be reached.** Our SHUTDOWN reached its other address. But SHUTDOWN COMPLETE answers to where the SHUTDOWN ACK came from, and so do
  the answers to its repeats. The peer aborted after its tenth repeat, and the application had been told of a graceful close. `multihomed-one-way` failed in 2 runs of 2.
  **Mended:** SHUTDOWN COMPLETE now goes by our best path as well, if that leads to another address. `Closing.OursEndsForAPeerWhoseSourceAddressWeCannotReach` shows it, and the scenario has passed since. It costs one packet, and if that is lost too the peer still aborts.
  Attacked: it held for crossed SHUTDOWNs, and sends nothing to an unconfirmed address. **Still open:** after a takeover between our SHUTDOWN and its answer, the successor does not know which path works,
  and answers only at the source. `ClosingGaps.KnownBugSuccessorEndsOurs...` shows that.
- **Two signaling networks.** After one `kill primary` three closes were aborted, and one more at the loss of a network, in `two-networks` seed 3103. In the first that was traced, the peer had
  acknowledged everything, and no SHUTDOWN ACK was on the wire until 0.48 s later. In the other, DATA that was accepted during the close took 0.3 s to find a path.
  After the kill the new primary answered other packets up to 0.8 s late too, which fits [a starved packet thread](bug-starved-packet-thread.md). At the loss of the network it reacted to none of the peer's six SHUTDOWNs, and why is not known.
- **Back-pressure alone.** A burst of 400 MB on a link of 1 Gbit/s held one SACK for 0.7 s, with no fault, and that peer aborted its close (`holding` seed 3101).

**Tests** of the two that are open. `test_promises_are_kept[two-networks-3103]` and `[holding-3101]`. They show it by chance, since a close must meet the fault, so they are not run. No fix has been tried. Seed 3103 has passed twice since the starved thread was mended.
