# A successor accepted an INIT that the pair had just refused

**Found by** the simulator (K51), and shown on real processes by the outside check of the record (record-6). A refusal's ABORT was delayed for 2 s, past a planned switchover. It ended the association that the peer's retry had opened.

**Cause.** The primary answers no INIT that it has refused in the last 4 s, but that list was the primary's own and ended with its role.

**Fix.** The list, `replication::Refusals`, now lasts as long as the process. The primary sends each refusal to its follower over the link before the ABORT leaves, and so before any hand-over.

| option | why not |
| --- | --- |
| A fact in the log | Any stranger could write to both disks. |
| A filter in the heartbeat | A crowd of refusals would fill it, and the successor would answer no INIT for 4 s. |

**What is left.** The message is not acknowledged, and is dropped while the link is congested. A follower that has just started lacks the earlier ones.

**Cost.** One small message on the link for each refusal. A mate of 3.0.0 skips it.

**Test.** `RefusedInit.IsNotAcceptedByASuccessorEither`, which was a known bug's.

## A refusal that is held for over 4 s

The 4 s were short because a peer that had missed its refusal got no answer for so long.

**Fix.** Such a peer is now refused again, for 25 s, and then begins anew with another tag. So the INIT can be remembered for a minute at no cost to it, and every refusal binds the pair for at least 30 s. Linux's TCP assumes that no packet lives longer.

**Cost.** A peer that misses a refusal has that dial fail, though there may be room by its next try. A stack that always draws the same tag, against RFC 9260, 5.3.1, waits a minute after a refusal in place of 4 s.

**Tests.** `RefusedInit.*`.
