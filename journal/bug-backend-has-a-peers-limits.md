# A backend was held to the limits of one peer

Found by the review of the design: A7.

**How it showed.** With `peer_max_associations = 8`, 4 of 18 peers were accepted and then shut down.

**Cause.** To the engine a backend was just another address.

**Fix.** What a pool dials has none of the three limits, unless a named peer has its address.

**Test.** `test_a_backend_is_not_held_to_the_limit_of_one_peer`. The two limits on memory have no test.

**Cost.** None.
