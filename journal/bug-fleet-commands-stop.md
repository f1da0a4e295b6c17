# One pair stopped the fleet's commands, and one file a gateway

**Found by** the outside tests of the operator's tools and of the fleet (operator-12 and 13, fleet-12).

**How it showed.** `fleet roll` stopped at a pair in maintenance. A pair's user could write keys that `fleet status` printed, with their terminal escapes, and that stopped `fleet reload`. A bad file under `other_pairs` passed `check`, and kept the gateway from starting.

**Cause.** A skip was a failure. Any key that ended in `/record` was a pair. Only `run` read those files.

**Fix.** A skipped pair is `untouched`, the roll goes on, and it exits with 1. Keys whose names no pair or spare can have are passed over. `check` reads the other pairs' files, and a gateway with a side of its own passes a bad one over with a warning.

**Cost.** None.

**Test.** `test_roll_goes_on_behind_a_pair_in_maintenance*`, `test_keys_below_a_pairs_own*`, `SpareWithBothFiles.ThatHasASideOfItsOwn*`.
