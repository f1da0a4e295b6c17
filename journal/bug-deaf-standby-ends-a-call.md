# A deaf standby that takes over can end an association

Found by a sweep of fresh seeds: `hitless-sim --class cuts --seed 2704354927`. Status: open. No fix was tried, and it has not been shown on the real programs.

**How it showed.** The standby loses the peers, the management network and the inbound link at 139 ms. It takes over at 429 ms and keeps the role until the only peer gives up.

**Cause.** It has the history of the known stall `sim.known_bug_deaf_standby`, with a worse end.

**Test.** `sim.known_bug_deaf_standby_ends_a_call` is expected to fail.
