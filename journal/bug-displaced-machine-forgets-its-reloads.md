# A machine that lost its side asked the arbiter of its first start

Review: new, found by a tester. Status: mended.

**How it showed.** A pair's key or arbiter was changed by `reload`, and later a spare took the standby's side. That machine could neither be a spare nor be reclaimed, until it was restarted.

**Cause.** A reload changed only the gateway's settings. Between gateways the process used those that it had started with.

**Fix.** It reads the files again whenever it becomes idle.

**Test.** `test_machine_that_loses_its_side_asks_the_arbiter_of_its_last_reload`.

**Cost.** None.

Attacked: under load, after a change of key and after a move of the arbiter, the displaced machine became idle and was reclaimed.
