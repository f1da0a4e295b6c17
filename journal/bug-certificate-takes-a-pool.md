# A certificate that bore a pool's name was admitted to its mailbox

**Found by** the outside test of the fleet (fleet-9).

**How it showed.** After a `hand-over` its holder read 69 of a peer's 100 messages.

**Cause.** Only couriers were kept from certificates.

**Fix.** Pools are too: both stand for the pair's own machines.

**Cost.** None.

**Test.** `test_a_certificate_that_bears_a_pools_name_is_refused`.
