# An M3UA peer was shut down at a move if its backend had sent the ASP Up

Found by the review of the design (B6). Status: mended.

**How it showed.** By reading: that is each IPSP in double exchange, and each ASP that an STP dials.

**Cause.** The proxy moved no peer whose session the backend had opened.

**Fix.** For M3UA it does. The replay answers the new backend's ASP Up, as under `hitless exec`.

**Tests.** `Successions.PeerIsMovedThoughItsBackendHasSentTheAspUp`.

**Cost.** None.
