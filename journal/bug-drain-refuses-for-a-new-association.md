# `drain` refused because of an association that had just opened

Review: new, found by [following the runbook](procedures-followed.md). Status: mended.

**How it showed.** With adoption and 16 new associations a second, `drain` twice said that one exposed association could stall for 63 s, and `doctor` once warned of one. A moment later there was none.

**Cause.** An association counts as exposed until a path from each machine has worked. The second has done so after one heartbeat, some 4 ms after the handshake. c223497 has the same rule.

**Fix.** With adoption or shadowing, the survivor has the address that has worked. So an association that is under 250 ms old, and has no failed or unavailable path, does not count.

**Cost.** A broken way shows that much later in a new association. Without adoption such an association is exposed indeed, so `drain` may still have to be repeated.

**Test.** `FailoverMethod.AdoptionCoversAnAssociationWhoseFirstHeartbeatIsUnderWay`.

Attacked: only read. A survivor that is known to miss the peer makes the pair unprotected, which `drain` looks at first, and no listener may have only one machine's addresses.
