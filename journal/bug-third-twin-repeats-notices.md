# With three twins, a hand-over can repeat failure notices

**Open. Found by** the outside test of the last fixes (last-4), in four runs of four.

**How it shows.** Three twins have each been the owner. After a blackout one gets ten unconfirmed sends back, and the operator hands the application over. The new owner reads the spool at once, and gets those sends again.

**Cause,** as the test's author read it. The reading waits for the former owner to report what it has had (the fix of copies-3), but any other twin's report ends that wait.

**Fix.** None has been tried. The reading could wait for the predecessor's own report, or for the whole 300 ms.

**Test.** `tests/outside/copies/third_twin_repeats_notices.py`, an expected failure.
