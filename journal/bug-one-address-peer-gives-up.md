# A peer that takes one address gave up before that address moved

**Found by** the tests of [lending the dialled address](lending-the-dialled-address.md).

**How it showed.** The machine that had the address dropped that one peer's packets. The address moved after up to 2.5 s, and usrsctp with a carrier's timers aborts after 0.7 s.

**Cause.** Each peer was probed once a second, and to blame the holder takes two trials, half a second apart.

**Fix.** Such a peer is probed every 0.4 s, so the address moves within 1.4 s. From the first silence on, the other machine sends each of its associations a COOKIE ACK, which [clears usrsctp's error count](bug-peer-never-resends.md).

**Rejected.** To blame the holder after one trial would move the role whenever such a peer returned from a short outage.

**Cost.** Each machine sends such a peer one and a half more probes a second.

**What is left.** An association that is under 3 s old gets no COOKIE ACK, since its own may not be committed yet. Linux ignores the chunk, and with a carrier's timers gives up after 1.3 s.

**Test.** `Wall.PeerWhosePacketsTheHolderDropsIsReassuredUntilTheAddressHasMoved`.

## From 1.4 s to 0.8 s

The second trial now begins as soon as the holder has failed three more rounds, and such a peer is probed every 0.25 s. At 50 moments of the cut, the address moved after 0.50 to 0.80 s, which is within Linux's 1.3 s.
A young association is reassured too once its peer has acknowledged DATA, since our own COOKIE ACK left before that. `DeafHolder.*` replace the test above. Each machine sends such a peer one and a half more probes a second again.

**What failed.** A fixed pause of 0.2 s between trials. The holder's rounds are excused for a moment after each loan, so with a single peer none ever counted, and the pair said "protected" for ever.

## A mute machine kept the address

**Found by** the simulator's `verdicts`. A primary that could no longer send gave way, but kept its address, and the only peer, which took no other, gave up after 8 s.

**Cause.** The new primary got its answers only through the mute machine. It trusts itself all the same if the wall is older than the mate's last word of the segment, but a primary never gives such word.

**Fix.** A mate counts as on the segment for as long as it is the primary. `hitless-sim --stall mute-holder` failed 21 of 600 seeds before, and none after.
