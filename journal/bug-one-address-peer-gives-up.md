# A peer that takes one address gave up before that address moved

**Found by** the tests of [lending the dialled address](lending-the-dialled-address.md).

**How it showed.** The machine that had the address dropped that one peer's packets. The address moved after up to 2.5 s, and usrsctp with a carrier's timers aborts after 0.7 s.

**Cause.** Each peer was probed once a second, and to blame the holder takes two trials, half a second apart.

**Fix.** Such a peer is probed every 0.4 s, so the address moves within 1.4 s. From the first silence on, the other machine sends each of its associations a COOKIE ACK, which [clears usrsctp's error count](bug-peer-never-resends.md).

**Rejected.** To blame the holder after one trial would move the role whenever such a peer returned from a short outage.

**Cost.** Each machine sends such a peer one and a half more probes a second.

**What is left.** An association that is under 3 s old gets no COOKIE ACK, since its own may not be committed yet. Linux ignores the chunk, and with a carrier's timers gives up after 1.3 s.

**Test.** `Wall.PeerWhosePacketsTheHolderDropsIsReassuredUntilTheAddressHasMoved`.
