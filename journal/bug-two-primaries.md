# A cut-off primary went on beside its successor

The withholding, the flags and the rule that ignored peers were replaced: [a spool is sealed before it is read](seal.md).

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

Two primaries with an arbiter each were both confirmed, so neither searched (`hitless-sim --class spares --seed 2210146523`, on a tree between commits). A lone primary now asks once for each answer of its arbiter, and a primary that is asked asks back.
The earlier lineage ends. `ReplacedMachine.ThatHasBegunALineageUnheardLeavesOnePrimary` shows it.

## What a cut-off primary may deliver

The search left one harm. A stale primary that nobody could reach gave a new instance about 1,000 messages, unflagged, that had been released from the mate's spool. The outside test of the lineages showed it with an emptied arbiter.

Only messages that the mate has a copy of can come twice. `mailbox::CopiedMessages` notes where they end when the mate stops following.
Once the primary has gone unconfirmed for `cold_start_after_ms` less a knock, it delivers none of them, and nothing behind them. If the arbiter or a follower then confirms it, a new instance gets them flagged, because that arbiter may have been put back, and that follower may be a spare.

The outside test of this fix found two stalls in its first form. A mate that followed and left again during an outage of the arbiter got no new time, so one message in flight stopped a prompt application.
And one message that a worker had left unconsumed stopped every association at the next change of shares. Such messages have a flag anyway, so they are not withheld, though they too may have been released.

| option | why not |
| --- | --- |
| Flag them, and withhold nothing | No call would wait, but released messages would come again. |
| End the lineage on waking to an emptied arbiter | It misses a primary that was only cut off, and drops calls that have no backlog. |
| Admit no new instance while cut off | It stops an application that merely restarts, and misses one that was attached and not reading. |

**Cost.** With the mate and the arbiter both away for 13.5 s, an application that has not yet got all that arrived before the mate left gets nothing until one returns. Its peers' windows close in time.

**Tests.** `ForgetfulArbiter.LetsNoStalePrimaryRepeatMessagesBeforeItsMateIsBack`, `ThatConfirmsAStalePrimaryHasItsMessagesFlagged`, `PrimaryWithoutMateAndArbiter.*` and `tests/model/lineages.pml`.

## The doubt is a fact

At first the flag reached only a new instance of that very primary, and only for messages that were in the mailbox. A mailbox's position now has a `Doubt`, which `Offered` changes. So it outlasts a change of roles and a restart.
Chunks that waited behind a gap when the mate left are followed by their TSNs, and move the doubt on as their messages arrive. A node that becomes the primary after 13.5 s out of touch doubts all that it has inherited.

Only `Attached` tells a library of 2.0.0 what to flag. So the gateway hangs up on an instance that has yet to get such messages, and that resumes 25 ms later. A new frame alone would have left those libraries out.

The outside test of this fix found three gaps, all mended.

| what still came unflagged | cause | now |
| --- | --- | --- |
| 20 of 20, after one restart of the cut-off primary | Each process counted its own isolation. | The note of what was revealed has the time of the last confirmation. |
| 537 of 600, after a switchover to 2.0.0. The fix had caused this. | That version passes over the `Doubt`. | A change of owner also raises `offered`, as it did before. |
| 600 of 600 that a library had buffered. Our own test had used a small buffer, and left those out. | The flag was set on arrival. | `Role` names the doubt, and the library flags what it holds. |

**Cost.** One byte in each `Offered`, eight in each `Role`, and one walk over the associations when the mate leaves, if any holds a chunk. A flag covers a prefix, so a late message from behind a gap has those before it flagged too.

**Tests.** `PrimaryWithoutMateAndArbiter.*`, `LonePrimaryThatRestartsInAnOutage.*` and `tests/operations/test_doubted_messages.py`.

## The search passes routers

A primary that can do harm is one that peers reach at its service addresses. So each frame also goes there by UDP, and the primary sends its own to whoever has just called (`host::RoutedSockets`).
A routed site's machines need routes only to the peers. So over IPv4 a frame is also handed straight to the BGP neighbour, through a raw socket. IPv6 goes by the host's routes.
`test_it_has_also_stopped_where_only_a_router_joins_the_machines` shows it, and fails once UDP 7410 is filtered.

It costs one more open port on the peers' network, whose frames count as load. The drill's capture took those frames for malformed SCTP, and failed every drill until it was taught them.

## Still open

Machines that have lost every network, or whose firewall drops the search, still make two primaries: `OneSegment.KnownBugPrimaryThatSharesNoNetworkStopsBeforeItsMateBeginsALineage`. So does a primary of 2.0.0, which also withholds nothing.
For a complete cut, the primary cannot tell this from a dead mate and arbiter, and the mate cannot tell it from a dead primary. So one of those two must stop serving for no reason. We have chosen neither, since nothing is lost while a disk survives, and the repeats are flagged.

What the cut-off primary's twin still holds [is left to the spool](bug-twin-drains-what-is-spooled.md).

A stale primary that an older arbiter confirms still repeats messages: `ForgetfulArbiter.KnownBugThatConfirmsAStalePrimaryRepeatsNothingThatWasSpooled`. Its inputs are exactly those of `ThatConfirmsAStalePrimaryHasItsMessagesFlagged`, where nobody else has the messages.
A library flags what it holds only once the gateway has told it, so not while that is paused, and one of 2.0.0 never does.
