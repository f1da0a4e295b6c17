# A probe from an address that its association lacks ends that association

Review: new, found by [following the runbook](procedures-followed.md). Status: mended.

**How it showed.** Both machines were given a second service address, one at a time, as the runbook says for renumbering. Five old associations then ended in 10 s: "the peer does not know it".
No fault is needed. It is enough that one peer's associations differ in our addresses, as with two listeners that have different `local_addresses`. c223497 passes the test.

**Cause.** `RouteMonitor` keeps its routes for each peer, and sends their probes on one of that peer's associations after another. It checked only that the association has the route's remote address.
The peer finds no association for that HEARTBEAT, and answers with an ABORT that reflects the tag. We accept that, as we must.

**Fix.** A probe takes only a way of its own association (`sctp::RouteLike`): both addresses, the transport and the UDP port. Any other way is probed without an association.
And an ABORT that reflects the tag counts only if it comes to an address that the association has, so no other packet from a wrong one can do this.
`Primary::Transmit` still sends such packets, on a machine whose only address has been replaced.

**Cost.** Such a way gets a full-size answer only when one of its own associations has its turn. An association that has lost all our addresses ends by a timeout, and not at once.

**Test.** `test_no_probe_leaves_from_an_address_that_its_association_lacks`, and `DifferentAddressesOfOurs.*`.

Attacked: every place that chooses a route was read, which led to the rule on ABORTs. Two listeners with different addresses raised no false alarm, and hid no broken port. The runbook's renumbering dropped no call.
A true ABORT still ends an association if the standby relays it, or if it comes to the dead mate's address (`DifferentAddressesOfOurs.AbortStillEnds*`).
