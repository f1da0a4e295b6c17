# An orderly stop of `hitless exec` lists each held send twice

Found by the outside test of the last fixes in 3.1.0. Status: open. No fix was built.

**How it shows.** Ten sends are unconfirmed at a blackout, and one machine is late. `hitless exec` is stopped in good order meanwhile. The list then has each send under two names, `held-` and `unsent-`, and `feed --all` gives the peer twenty.

**Cause,** by reading. The stopped library's parked copies are listed, and the twin also sets aside what the spool has of the same sends. Their names differ, so the list keeps both.

**Test.** `exec_lists_late_notices_twice.py`, which is expected to fail.
