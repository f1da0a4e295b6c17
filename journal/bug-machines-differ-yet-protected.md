# Machines that differed stayed "protected"

Found by the outside test of the guards. Status: mended.

**How it showed.** The standby alone reloaded five settings. `reload` listed all five as differences, and the pair stayed protected.

**Cause.** What must match was listed twice, for the commands and for the heartbeat.

**Fix.** One table in `settings.cc` says how each key changes and which digest covers it. A new digest covers the rest, and counts only if both machines send it.

**Rejected.** A digest of all that should be alike. Timers and steering are changed by restarting one machine at a time, and `drain` would refuse the second.

**Tests.** `EveryKey.ChangesTheSettings`, and `test_machines_that_differ_in_an_applications_settings_are_unprotected`.

**Cost.** Five bytes in each heartbeat.
