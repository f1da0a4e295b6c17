# A primary that was cut off won the race for the record

**Found by** two seeds of `hitless-sim --floating --class cuts`. They had different causes.

**Seed 1070 at a88c4fc7** ended an association. The primary lost the peers and its mate, and dropped the standby, which had no witness. With a floating address the standby asks the peers from its own address too, but it did so only if it had exactly one. This site had two networks. It now asks from each.

**Seed 72 at 9f21fb2f** stalled for 4.4 s, and had nothing to do with the floating address. The primary lost the link and its way to the application. It waited 150 ms for the application's answer, which should have let the standby go first. Then it stopped reading requests, as a primary does whose log is full, and that excused the missing answer. The excuse now holds only for a node that has listened for less than half of its handicap.

**What is left.** A primary whose log fills within 80 ms is still excused. It cannot tell an answer that waits behind other requests from none.

**Cost.** If the standby dies while the application takes over 80 ms to answer, the primary may wait up to 160 ms before it goes on alone, as it does when it keeps reading.

**Tests.** `Pair.SilenceOfTheApplicationStandsThoughThePrimaryStopsReadingLater`, and `sim.has_a_witness_for_a_floating_address_on_two_networks`, which has seed 1070 and keeps its history only until the core changes. 4,000 seeds of the class pass.
