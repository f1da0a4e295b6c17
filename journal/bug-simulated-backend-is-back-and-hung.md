# A simulated backend came back from an outage, and still hung

**Found by** the simulator (`proxy`, seed 55 at 0187778c).

**How it showed.** The pool shut a peer down, since its new backend left the replayed opening unanswered for 8 s. The judge knew of no cause.

**Cause.** A second outage began and ended during a long hang of the same backend. The judge took the backend for well, while its end of that port still did not read. The proxy was right.

**Fix.** A backend that hangs has no other outage until the one that ends the hang.

**Cost.** None. No excuse was added.

**Test.** `sim.proxies_through_faults`.
