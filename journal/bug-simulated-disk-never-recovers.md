# A simulated disk that had been full never got its limits back

**Found by** the simulator's class `relays`, seed 27, once the seeds were redrawn.

A lone primary's disk was full for a second. The workers then got `kTableFull` for good. The simulated disk reported its room as the greatest value, which to `DiskBudget` means *not known*, so the small room of that second stayed the most that there had ever been. A real disk reports a number.

The simulated disk now reports 1 TiB. The first guesses were a deadlock in the library's held deliveries, and then an application that ignores the guide's rule for a full table.
