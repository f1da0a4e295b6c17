# A probe could show a peer a new tag on a live association

Review: new, found by the drill `routed`. Status: mended.

**How it showed.** The answers to a new standby's first five stateless probes did not reach it. It then sent each peer a SHUTDOWN ACK with a strange tag, on the ports of an established association. usrsctp answered, and the associations lived, but promise 3 forbids it.
An [unfinished trial of routes](bug-routes-taken-on-trust.md) had drawn the answers away, but peers that are 25 ms away are enough, while their associations have carried nothing.

**Cause.** A node that had never had an answer to port 9 [suspected a firewall](bug-wrong-node-wins.md), and asked from the service's port to the peer's.

**Fix.** That probe goes from the service's port to the peer's port 9, so it never has both ports of an association, unless the peer's own port is 9.

**Test.** `Probes.StatelessOneNeverHasThePortsOfAnAssociation`. With that probe forced into every round, `routed` failed before the fix and passed after it, and usrsctp answered all 106.

**What failed.** At first the probe only spared the associations that the store has as established. That left those which are opening or closing, and the stale store of a node that has lost its mate.

**Cost.** A firewall that fixes the ports at both ends stops both stateless probes. The simulator's peer, which allowed no packet for another port, now answers a lone SHUTDOWN ACK to port 9.

Attacked: 600 new seeds each of `splits` and `cuts` passed. By reading, the simulator's peer allows nothing new but that probe, which has an association's ports only if the peer itself uses port 9.
