# A pool's backends hid that the primary was cut off from its peers

Found by the review of the design: B3.

**How it showed.** The primary lost its route to the only peer, and kept that to the backends. With plain steering it never gave way.

**Cause.** A machine counts as cut off only if nobody answers it, and a backend was a peer like any other.

**Fix.** While any other peer has an association, a backend's answer does not count for that. A machine that misses only backends still fails the check of some peers.

**Test.** `test_a_primary_that_reaches_only_its_backends_gives_way`.

**Cost.** If a pool's only peer goes silent, the pair now reports that nobody answers, as it does without a pool.
