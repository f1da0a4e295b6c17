# usrsctp repeated the cookie of an ended lineage for minutes

**Found by** [the attack on the seal](breaking-the-seal.md), after both gateways had restarted.

**Cause.** RFC 9260, 5.1.5 has a cookie with a wrong signature discarded in silence. We answered it with an ABORT only in the primary that had made the cold start.
That primary's successor was silent again, and so was one that had resumed the new lineage, or a pair whose arbiter had lost its record too. The peer's timer has backed off in the outage, so its next try may well meet one of those.

**Fix.** Every primary answers such a cookie as it does any packet for an association that does not exist. It stays silent only if it has offered that tag in the last 10 to 20 s, or the association is there. So a cookie that was tampered with is still discarded, as tests of conformance expect.

**Cost.** A stranger can draw an ABORT with a COOKIE ECHO, as it could with any other chunk.

**What is the peer's.** It learns this only at its next try, which is up to its RTO.Max after the outage.

**Test.** `Accept.CookieOfALostLineageIsAbortedByTheColdStartsSuccessorToo`.
