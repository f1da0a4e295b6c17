# A lone primary that woke restarted its successor's associations

Review: B8. Found by an outside review. Status: mended.

**How it showed.** In 3 of 58,000 seeds, a lone primary slept through its mate's cold start, woke, and dialled before the arbiter had answered it.
The peers took that for a restart. The simulator excused every ending once any lineage had ended, so no seed failed.

**Cause.** A lone primary renewed its own lease, however long it had slept.

**Fix.** `pair::Awakening`. After a pause, a node whose role has gone unconfirmed for a knock's timeout asks the arbiter. A lone primary has no lease until that
has answered or timed out, so it sends nothing and claims no address. The simulator now excuses no ending of an association that is known to be of the recorded lineage.

**Tests.** `Waking.*` in `tests/node`, and the mutant `waking-primary-speaks-unasked`.

**Cost.** One round trip to the arbiter after such a pause, or `arbiter_timeout_ms` if it is away.

**Attacked, and broken.** A lone primary that reaches the peers, but neither its mate nor the arbiter, still dialled, and the simulator excused the restarts.
Such a primary now asks the peer. After the INIT ACK it sends a HEARTBEAT with a wrong tag, and echoes the cookie only if that comes back in an out-of-the-blue ABORT.
A cookie can restart only the association that the peer had when it made it, so no race is left. The excuse is gone.
The tests are `CutOff.*` in `tests/node`, `Dialing.PrimaryThatMayHaveASuccessor...`, and `tests/operations/test_stale_primary.py`.

That costs a round trip for each dial, from 1.5 s after the primary has last heard its standby or the arbiter. Meanwhile it cannot dial a peer that ignores out-of-the-blue packets,
or one that still has an earlier association. A peer still sees its INIT, which changes nothing.

Attacked again, with Linux's SCTP and usrsctp, over IP and UDP. A pair, a single gateway, and a lone primary that had resumed, lost its arbiter, or both, all dialled.
A stale primary left its successor's associations alone. But [a dial waited for minutes](bug-dial-waits-for-old-association.md) for an association that the primary had ended itself.

**Rejected.** Holding every dial back would keep a pair without standby and arbiter from ever dialling again. Failsafe mode proves nothing: such a standby may still end the lineage.
