# A moment of the arbiter's silence turned a planned stop into a takeover

Found by `test_roll_restarts_every_standby_before_its_primary*`, which failed once while etcd waited half a second for a disk that other tests had filled. Status: mended.

**How it showed.** The history had `takeover` where the roll should have made a `switchover`. Nobody served from the primary's exit until the arbiter answered again.
The test's etcd was then moved into memory, which hid the bug. Any election of etcd's could have done the same.

**Cause.** A stopping primary waited up to 2 s for a switchover, but only while one could be asked for. One failed request made the arbiter count as lost, and the primary completed its WAL and left at once.

**Fix.** It serves on through those 2 s while it has a living standby that is not stopping, unless the arbiter has already been lost for as long.

**Not chosen.** To wait for as long as the standby lives would hold up the shutdown of a site whose arbiter has gone first.

**Tests.** `StoppingInASilenceOfTheArbiter.*` fail in all three cases without the fix. `test_a_roll_bears_a_silence_of_etcd*` pauses a real etcd.

**Cost.** A stop takes up to 2 s longer if the arbiter has just died.
