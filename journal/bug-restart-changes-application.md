# A dialled peer's restart gave its messages to another application

**Found by** the outside test of the core (core-3).

**How it showed.** One application dialled from port 3868, and another listened there. When the peer restarted and sent the INIT, the listener got the link.

**Cause.** `FindOwner` asked only the listeners and the permits.

**Fix.** An INIT on the ports of a dial, or of an association that a `Connect` has opened, belongs to that application.

**Cost.** None.

**Test.** `Dialing.PeerThatRestartsStaysWithItsDialler*`.
