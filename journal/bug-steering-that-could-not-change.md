# Adoption could not be turned on or off in a running pair

Review: B58. Found by an outside review. Status: mended.

**How it showed.** After the standby's restart nobody held its address, or both did, and the pair stayed unprotected.

**Cause.** A follower that adopted waited to be lent its address, which a plain primary never did. A plain follower never showed an adopting primary that it was on the segment.

**Fix.** A primary that does not adopt always lends. A follower borrows whenever either node adopts. Shadowing needs both nodes, and is adoption until then.

**Test.** `test_steering_changes_one_machine_at_a_time_between_any_two_kinds` makes all six changes. The simulator's `timers` class draws each machine's steering separately in many runs.

**Cost.** None. An earlier version does not say how it steers, so finish an upgrade before you change the steering.

Attacked: held. In each of the six mixed pairs the primary was killed three times under load. No call dropped, and each address was held once afterwards.
