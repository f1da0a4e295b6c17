# `fleet reload` cannot change a pair's etcd password

**Found by** the outside test of the fleet (fleet-11). Status: open.

**How it shows.** The operator puts a new password into each machine's file. `fleet reload` fails both before and after etcd has that password, even with `--force`. The pair stays unprotected until each machine is reloaded by itself.

**Cause.** Before the change in etcd the new password does not log in. Afterwards the old one does not, and `src/cli/fleet_changes.cc` touches no pair whose arbiter does not answer it.

**Open.** The proposed fix is to go on if the rehearsal of the reload logs in. It has not been tried.

**Test,** expected to fail: `tests/outside/fleet/fleet_reload_refuses_password.py`.
