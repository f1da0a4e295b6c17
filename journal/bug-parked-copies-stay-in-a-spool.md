# Parked notices stayed in a spool as unsent

**Found by** the outside test of the libraries (engine-4), and then by 3 of 11 random storms.

**How it showed.** A lineage ended while a library had notices parked in it. The application later got them all, but the spool of `NAME/aside` kept them, and `status` exited with 4. To feed them would have doubled them.

**Cause.** A library could withdraw an item only from the living list.

**Fix.** A change of parked items names the lineages in which the library may have parked them before. In the same turn the gateway records a release of each that it has taken or withdrawn, by the digest of its name. So an earlier copy goes only behind its successor, or on its owner's word.
The release filters exports like any other, and passes on through later lineages. The sealer dismisses a spool of a list once its cursor has passed every item.

`Selection::IsEmpty` would not do for that. It subtracts the last commits from the count, and an item that is both committed and released would then hide another.

**Cost.** 8 bytes of log for each item and lineage, until that spool has gone. If the spool has other items too, `spool list` may count released ones behind them. The export leaves those out.

**Tests.** `HeldOverAnotherLoss.*`.
