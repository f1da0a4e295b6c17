# A frozen machine kept the route to its successor's own address

**Found by** the outside test of the operator's tools.

**How it showed.** On a routed site, the primary was paused just after its standby had rejoined. The takeover was prompt, but peers waited 3.4 to 7.4 s.

**Cause.** The paused machine still announced the standby's address as adopted, with MED 50, until bird's hold time ended. The successor's own route had 70.

**Fix.** A lone primary announces both addresses with MED 40. A machine that can be taken over has a standby, so it never announces less than 50. The same covers a standby that freezes while it borrows the primary's address.

A MED that falls with the epoch would do too, but sites that map each MED to a local preference could not follow it.

**Cost.** Such sites must map one more MED.

**Test.** `test_successors_own_address_outranks_any_route_of_a_frozen_primary`.
