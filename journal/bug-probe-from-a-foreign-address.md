# A probe from an address that its association lacks ends that association

Review: new, found by [following the runbook](../docs/results/procedures.md). Status: open.

**How it shows.** Both machines were given a second service address, one at a time, as the runbook says for renumbering. Five old associations then ended in 10 s: "the peer does not know it".
No fault is needed. It is enough that one peer's associations differ in our addresses, as with two listeners that have different `local_addresses`. c223497 passes the test.

**Cause.** `RouteMonitor` keeps its routes for each peer, and sends their probes on one of that peer's associations after another. It checks that the association has the route's remote address, but not the local one.
The peer finds no association for that HEARTBEAT, and answers with an ABORT that reflects the tag. We accept that, as we must.

**Left to try.** Check the local address too, in `ProbeForTrial` and `ProbeRound`. With those two lines the test passed three times; nothing else was run.

**Test.** `test_no_probe_leaves_from_an_address_that_its_association_lacks`.
