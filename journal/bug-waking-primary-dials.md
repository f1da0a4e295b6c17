# A lone primary that woke restarted its successor's associations

Review: B8. Status: mended.

**How it showed.** In 3 of 58,000 seeds, a lone primary slept through its mate's cold start, woke, and dialled before the arbiter had answered it.
The peers took that for a restart. The simulator excused every ending once any lineage had ended, so no seed failed.

**Cause.** A lone primary renewed its own lease, however long it had slept.

**Fix.** `pair::Awakening`. After a pause, a node whose role has gone unconfirmed for a knock's timeout asks the arbiter. A lone primary has no lease until that
has answered or timed out, so it sends nothing and claims no address. The simulator now excuses no ending of an association that is known to be of the recorded lineage.

**Tests.** `Waking.*` in `tests/node`, and the mutant `waking-primary-speaks-unasked`.

**Cost.** One round trip to the arbiter after such a pause, or `arbiter_timeout_ms` if it is away.

**What remains.** A lone primary that reaches the peers, but neither its mate nor the arbiter, goes on serving and dialling. It cannot tell that from an outage of both.
Its dials then restart its successor's associations, which is reported. That is the one excuse that the simulator keeps, for restarts alone.
Holding its dials back would close this, but a pair that had lost a site with its standby and its arbiter could then never dial again. We chose to dial.
