# Cookies that work on either machine, once

**Decision.** A cookie is stamped with the epoch and the time since that primary began, so the two machines never compare clocks. The last
4,096 closed associations are remembered, and any cookie no newer than one that has been forgotten is refused. A cookie is thus good on
either machine, and opens at most one association.

**The problem.** A cookie made by one machine must be honoured by the other, whose clock is unrelated. And it must open
at most one association: the standby replays old packets, and a COOKIE ECHO with DATA behind it, replayed after its
association had closed, would deliver that DATA twice. RFC 9260 allows that within the cookie's lifetime; we cannot.

| option | |
| --- | --- |
| Wall-clock time in the cookie | Safety would rest on two clocks agreeing |
| A replicated clock that ticks by facts | Writes to the WAL while nothing happens |
| Tombstones for one cookie lifetime | Their number has no bound under heavy churn, and bounding it would be unsafe |
| **A stamp of (epoch, time since that primary began), 4,096 tombstones, and a floor** | |

Only the last was built. A *tombstone* remembers a closed association and its cookie's stamp, so that the cookie is refused
if it comes again. Stamps are ordered without comparing the two machines' clocks. When a tombstone is forgotten, the floor
rises to its stamp, and every cookie at or under the floor is stale. So the bound costs at worst a repeated handshake, and
only if 4,096 associations close, one of them opened by a later cookie, between a cookie's making and its echo.

**The cost.** A predecessor's cookie has no known age, so it lives for one lifetime from the takeover, however old it
is. If it was ever used, the tombstones or the floor still stop it.

**An INIT flood allocates nothing,** which `Footprint.InitFloodAllocatesNothing` checks by replacing `malloc`. OpenSSL 3's
`HMAC()` makes 13 allocations and takes 2.0 µs for 200 bytes. The few lines of RFC 2104 over its older SHA-256 interface make
none and take 0.35 µs, and a test compares them with OpenSSL's.

**A COOKIE ECHO is repeated from each machine's address in turn.** In `noisy` seed 9140186054 the peer was established, its COOKIE ACK was lost, and the primary then
stopped hearing the peers' network. The peer answered each repeat at the address that it came from. With no association up there was nobody to probe, so the primary
did not give way; the dial timed out, and the peer's DATA drew an ABORT. We could have taken DATA for an implied COOKIE ACK, as usrsctp does. RFC 9260 says to discard it, and it
would not help a peer that has nothing to send.
