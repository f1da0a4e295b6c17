# `fleet reload` cannot change a pair's etcd password

**Found by** the outside test of the fleet (fleet-11). Status: mended.

**How it shows.** The operator puts a new password into each machine's file. `fleet reload` fails both before and after etcd has that password, even with `--force`. The pair stays unprotected until each machine is reloaded by itself.

**Cause.** Before the change in etcd the new password does not log in. Afterwards the old one does not, and `src/cli/fleet_changes.cc` touches no pair whose arbiter does not answer it.

**Fix.** The rehearsal says whether the arbiter has answered with the credentials in the files. The command goes on with an unprotected pair if a machine lacks its arbiter now, and both would have it. A password that etcd does not know yet is still refused.

**Cost.** None. The pair is unprotected from the change in etcd until the reload.

**Tests.** `test_fleet_reload_brings_a_pair_the_password_that_etcd_now_wants`, and `tests/outside/fleet/fleet_reload_refuses_password.py`.
