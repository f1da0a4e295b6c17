# Two messages had one name

**Found by** the outside test of the core (core-2).

**How it showed.** A peer sent the same INIT after each boot. After 4,096 other closes its messages had the names of its earlier ones, and a spool left them out as already had.

**Cause.** Our tag is derived from the INIT, so that all answers to its copies agree. Only a tombstone made it differ, and that had been forgotten.

**Fix.** The derivation also takes the number of closes so far, divided by the number of tombstones that are kept. That has changed by the time a tombstone is forgotten. It follows from the next id and the table's size, so nothing new is stored.

**What failed, or was rejected.** The tombstones' floor changes with every close once the list is full, and a slice of time is too coarse for 4,096 closes in a second.

**Cost.** Once in 4,096 closes, and at a takeover between versions, two copies of one INIT can get different tags. A NAT may then make that handshake begin again.

**Test.** `Accept.InitThatIsRepeatedAfterItsTombstoneIsForgottenGetsAnotherTag`.
