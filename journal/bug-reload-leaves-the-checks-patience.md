# A reload of `dead_after_ms` did not reach the running checks

Found by the outside test of the connectors in 3.1.0: connect-5.

**How it showed.** After a reload from 4 s to 30 s, a cut of 8 s still had the backend declared dead.

**Cause.** That time is in the SCTP timers of the check's association, which outlasts reloads and takeovers.

**Fix.** The table has the time that the association was opened with. If the setting differs, another association takes its place. The new one vouches for the same legs as the old, or each close after a reload would have passed for a death.

**Test.** `Bridges.CheckIsReplacedOnceWhenItsPatienceChanges*`, and `reload_leaves_the_old_patience.py`.

**Cost.** An upgrade from 3.0.0 replaces each check once.
