# Half-way through an upgrade, `hitless mailbox` on the standby failed without saying why

Found by the outside test of the changes to spools (spools-3). Status: partly mended.

**How it showed.** With a new standby and a primary of 3.0.0, `mailbox list` on the standby said "the request lacks a field, or has one of the wrong type".

**Cause.** These commands are now sealed between the machines, and 3.0.0 takes them only in clear.

**Fix.** A command that fails under a primary of another release says so, and that it must be run there.

**What is left.** It still fails, since to fall back would send messages in clear.

**Not reproduced.** `doctor` was said to report the rules as removed meanwhile. With IPv4 it did not, whichever of the command and the gateway was 3.0.0. A change for that was written and dropped.

**Tests.** `tests/outside/spools/mailbox_fails_mid_upgrade.py`, which needs a build of 3.0.0, and `OtherRelease.*`.
