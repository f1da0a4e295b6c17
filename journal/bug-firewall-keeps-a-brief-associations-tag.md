# A firewall kept the tag of a brief association, and its successor had only one path

**Found by** the outside test of the core's record, in a drill with `host-firewall`, churn and no adoption.

## How it showed

The standby, whose address the peers dial, was cut off. Linux peers aborted three associations, although their DATA reached the primary's port.
In the one that was traced, the predecessor on the same ports had lived for 60 ms.

## Cause

On a path without a handshake, Linux's connection tracking learns tags from heartbeats. It replaces old ones only if a heartbeat and its answer are both strange.
It then takes the answer's tag, and forgets the heartbeat's until the next one.

| packet on the second path | tag towards the peer | tag towards us |
| --- | --- | --- |
| at the end of association 1 | 1 | 1 |
| our heartbeat in association 2, and its answer | none | 2 |
| association 2 ends; our heartbeat in association 3 | 3 | 2 |
| its answer, which is dropped | 3 | 2 |

From then on no exchange has two strange tags. The peer's heartbeats pass, and its DATA and answers never do.
In the second row our own DATA is dropped, on a path that has just answered. Behind a NAT that drew an ICMP.

## Fix

Directly over IP, the first answer on a path is followed at once by another heartbeat. That costs one exchange for each path of each association.

The drill had 24 Linux associations with carrier timers, 30 reopenings a second, and two isolations of the standby. Before, two seeds lost 5 and 4 associations,
and the third had not drained after 57 s. Afterwards all three passed.

## What is left

A predecessor that ends between the first answer and the second heartbeat leaves the same state. That is a round trip and a commit, or longer if that heartbeat is lost.
A heartbeat with a wrong tag, just behind a true one, should mend any such state. It was not built, since the peer would see a new tag on a live association, which the third promise forbids.
Nothing that we may send cures the state. The tracker replaces a tag only after a heartbeat that it finds strange, and ours all bear the tag that it has.
The peer's own heartbeat can also leave the mirror of that state, with a stale tag towards the peer. Only a strange heartbeat *from the peer* would cure that one, so even the wrong tag would mend only half of the cases.

The first drill, run again, lost one association for another known reason. It was closing, and its peer had not confirmed the primary's address.

A like report behind `firewall` was the test's own overload. That peer ran 10 s behind its schedule and took up to 0.7 s over a packet, while the gateway SACKed within 8 ms.

## Tests

`ConnectionTracking.*` run the engine against a model of those rules. `KnownBugSecondPathWorksAfterAPredecessorOfOneRoundTrip` shows what is left.
