# Half-way through an upgrade, `hitless mailbox` on the standby failed without saying why

Found by the outside test of the changes to spools (spools-3). Status: partly mended.

**How it showed.** With a new standby and a primary of 3.0.0, `mailbox list` on the standby said "the request lacks a field, or has one of the wrong type".

**Cause.** These commands are now sealed between the machines, and 3.0.0 takes them only in clear.

**Fix.** A command that fails under a primary of another release says so, and that it must be run there.

**What is left.** It still fails, since to fall back would send messages in clear.

**`doctor`** reported the rules as removed between 2.0.1 and 3.0.0 (newcomer-8), because it counted them against those of its own version. 3.0.0 and 3.1.0 have the same number, so it did not show again. It now asks only whether there are any, and the gateway counts them (`HostChanges.InspectionTakesTheRulesOfAnotherVersion*`).

**Tests.** `tests/outside/spools/mailbox_fails_mid_upgrade.py`, which needs a build of 3.0.0, and `OtherRelease.*`.
