# A machine in maintenance could lead another pair

Found by the outside check of the operator's procedures. Status: mended.

**How it showed.** A machine in maintenance was replaced, and later joined another pair as a spare. An unforced `switchover` made it the primary. While it was idle, `maintenance` was refused.

**Cause.** The file was looked for in the folder of the pair that the machine served.

**Fix.** It is always in the machine's own `state_dir`. On an idle spare the command writes it itself.

**Test.** `tests/operations/test_spare_maintenance.py`.

**Cost.** A maintenance that 2.0.0 began while the machine served another's pair must be begun again after the upgrade.
