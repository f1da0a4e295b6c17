# A Reset is a barrier, both ways, for the whole node

**Decision.** A Reset leaves only when the peer's SCTP has all earlier sends, and the successor is replayed the Setup only behind it. A node's associations go through it together, in rounds.
Where we need to know what a node has *read*, we ask it with a Configuration Update that changes nothing.

## The problem

An outside test with a node that gives out the lowest free identifier found four ways in which one subscriber got another's message: [old downlink](bug-reset-overtakes-downlink.md), [a late node](bug-late-radio-node-taken-for-deaf.md), [an unanswered Reset](bug-unanswered-reset-counts-for-ever.md) and [a second association](bug-second-association-second-reset.md).
Each came from taking a timer, or the order of one stream, for more than it shows.

## The choices

| question | options | choice |
| --- | --- | --- |
| How do we know that earlier sends have arrived? | Count the bytes written since, or wait until nothing is queued. | Nothing is queued. Counting would let the successor write meanwhile, and its own Reset could then overtake old downlink. |
| How is the successor kept from writing? | Hold its writes, or hold its replay. | Its replay: a core says nothing before the Setup. Held writes would be accepted sends that a death could lose. A held replay keeps no other peer's data waiting. |
| What does a SACK show on a second association? | | Too little. A node may read the Reset from one socket before old downlink from another. So all are probed first. |
| One Reset for a node, or one on each association? | One is enough by TS 38.413. | One on each, with the leading association last, since a node may apply it to one association. The leader's acknowledgement is exact. The others are probed once more, and what precedes that answer is void. |
| When is a node deaf? | 3 s after the Reset's SACK; on its answer to a probe behind the Reset; or never. | On the answer, or 3 s after its first message that follows the probe. A node that is paused says nothing, so it waits. |

## Wrong guesses

- **That every node answers the probe.** By its source, UERANSIM puts an empty list in its acknowledgement, which its encoder should refuse. It was not run. So the second way to count as deaf stays, and costs its first UE 3 s.
- **That a probe's answer is ours.** The random test's seed 102 had a predecessor's probe answered first. Open probes are now counted in the checkpoint, as Resets are.
- **That the same timer would do for several associations.** In seed 119 a delayed packet made a paused node seem to speak. Those probes now have no substitute, and an association that leaves one unanswered for 30 s ends.
- **That undecided messages could wait for a silent node.** The simulator's proxy then never came to rest, in 7 of 200 seeds. What has come before the probe is void in any case, and is now voided at once.
- **That no design can tell** a node that will never answer from one that has yet to read. We served both after 6 s, until [a probe was found](bug-radio-node-served-before-it-has-read.md) that UERANSIM answers. That replaced the second way to count as deaf.

## Evidence

`RandomSuccessions.*` runs the real `Reset` and `Transcript` against a node with one to three associations, with loss, delay, pauses and takeovers. It has 1,050 successions, and 25,000 passed once.
The outside script then ran on real processes and Linux's SCTP, with 2% loss each way, paused nodes, and a node with two associations. No subscriber got another's message in 1,000 successions behind the proxy, mostly forced drains, or in 750 under `hitless exec`.
