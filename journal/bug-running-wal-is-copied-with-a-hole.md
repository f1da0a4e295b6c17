# The rig put back a damaged WAL, and failed the gateway for saying so

Found by the rig's `put-back`, seed 270110. Status: mended, in the rig.

**How it showed.** 5 of 10 faults ended with `spool_damaged`.

**Cause.** The rig copies a WAL with `cp` while it is being written. A file's parity is read after its stream, and the next file later still, so the copy can lack bytes that it shows to have been synced. The gateway was right.

**Fix.** The rig now looks into its own copy, without the gateway's code. It allows `spool_damaged` only in a fault whose copy has such a hole.
In a rerun of that seed, 2 of 9 copies had one, and just those two were called damaged. To stop the gateway for the copy would have changed the fault.

**Test.** `tests/promises/run.py . OUT put-back --seed 270110`.

**Cost.** None.
