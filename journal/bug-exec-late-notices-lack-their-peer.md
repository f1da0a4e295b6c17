# Late failure notices were set aside without their peer

Found by the outside test of last copies (copies-2 and copies-7). Status: mended.

**How it showed.** After a blackout one machine returned late. The program's unconfirmed sends were then listed as `unsent` with no address and no ports, so `feed` could not send them.

**Cause.** Those notices come after the next `Resumed`, and the sidecar had forgotten the lost associations by then. It also dropped any notice that came while it was not the owner, and those sends were then in no list.

**Fix.** It remembers the peers of its earlier ownerships. A notice for a lost association is set aside at once, whether or not it is the owner. The program is not given it: it has had that association's end, and any commit would consume the notice before it was read.

**Cost.** A few hundred bytes for each association of an earlier ownership.

**Test.** `tests/exec_pair/test_late_notices.py`.
