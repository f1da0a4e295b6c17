# `hitless exec`: a planned restart of a relay had requests served twice

[Receipts](exec-receipts.md) have replaced what this entry decides about which messages are finished, set aside or forwarded again.

**Found by** the outside test of the clients, with freeDiameterd through three planned restarts. Each second copy has the T flag, and the client gets one answer.

## Two hosts with one identifier: mended

**How it showed.** Two clients counted their end-to-end identifiers from the same number, and 1 or 2 of 2,900 requests were served twice.

**Cause.** The open requests were a set of those identifiers, so the second forward was not taken for one, and was not [handed over](exec-diameter-forwards.md).

**Fix.** They are known by their Origin-Host too, and an answer ends only the request of its link and hop. None of 2,878 was then served twice.

**Cost.** Each request is searched for its Origin-Host three more times.

**Tests.** `TwoHostsRequestsWithOneEndToEndIdentifier*` and `AProxyMayChangeTheOriginHost`.

## Another server, or too many forwards: open

freeDiameterd draws lots among equal servers, so its successor may choose another. And only about 500 forwards fit into a link's checkpoint. Each change was run once.

| change | two servers, both ways | one slow server, 900 open |
| --- | --- | --- |
| None | 16 of 2,852 twice | 252 of 9,540 twice |
| Keep the second forward from any server. | None twice, but 17 had no answer. That comes on another link than the relay expects. | |
| Leave no answer to the successor. | 18 of 3,484 twice, since such a relay [never runs dry](bug-exec-two-way-relay.md). | None twice |
| Go on giving answers in the second half of `--finish-within`, while over 400 are open. | | None twice |

The last two only move the bound. They spend the time in which the program must come to rest, and a longer `--finish-within` gives it more answers without that. So none is kept.
A fix for two servers must give one association's message to the program as another's.

**Test.** `KnownBugASuccessorThatChoosesAnotherServer*`.

## A lead

With a slow server that sends requests too, three restarts had 16 requests set aside, whose answers freeDiameterd then discarded. The restart probably made them older than the 2 s after which a request is parked. That was not traced.
