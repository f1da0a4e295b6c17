# A cut-off primary went on beside its successor

Found by the outside checks of the core and of the clients' record. Status: partly mended.

**How it showed.** The standby died, and the primary then lost its link and management networks. The mate returned and made a cold start. In 4 s of its reign the old primary sent 840 new DATA or SACK chunks.

**Cause.** The two could still reach each other on the peers' network, and nothing used that. It had been filed as [a limit](limits.md), though the proof assumes that no network is left.

**Fix.** `pair::Search`. A node that hears no mate, unless it is a primary that the arbiter confirms, broadcasts a query every 50 ms on each interface that its configuration names. Every gateway of the pair answers with its role and its record.
A node that is about to begin a lineage, and finds a primary, first writes the end of the old one. That primary learns of it from the next answer and steps aside, and only then does the new lineage begin. One that cannot hear is given a knock's time.
A node that has no record begins nothing beside a primary. Frames are signed with the pair's key, and an answer counts for 250 ms from its query.

| option | why not |
| --- | --- |
| A lease from the arbiter or the mate | It drops every call 15 s after the arbiter and the standby have failed, which the pair promises to survive. |
| Heartbeats over IP on the peers' network | A joining node has no address there, and a lone primary has adopted both. |
| An ARP probe | It tells the searcher that somebody is there, and tells the primary nothing that it can trust. |
| The mate waits for as long as it finds a primary | Applications that cannot reach that primary would have no gateway until the cut is mended. |

**Tests.** `OneSegment.*`, and `tests/operations/test_two_primaries.py` with real processes. The simulator carries the broadcasts in every class.

**Cost.** Up to twenty broadcasts a second from each searching node, and an answer to each. The record travels on the peers' segment in clear, as it does in heartbeats. Such a cold start takes about 0.1 s longer.

**Still open.** Machines that share no segment, as on a routed site or without `interface`, or that have lost every network, still make two primaries: `OneSegment.KnownBugPrimaryThatSharesNoSegmentStopsBeforeItsMateBeginsALineage`. So does a primary of 2.0.0.
Only a lease ends that for a complete cut. Two narrower steps were not tried: a search over routed addresses, and to stop a cut-off primary only while it holds unconsumed messages that its mate may hold too, which are those that can come twice without a flag.
