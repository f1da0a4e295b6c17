# After a restore of etcd, a stale copy was sealed without the spares

Found by the outside test of spares (fleet-2). Status: mended.

**How it showed.** Spares held both sides. Everything lost power, etcd was restored, and the two original machines came back first. About 80 committed messages came again, and 100 SACKed ones turned up only as a late spool.

**Cause.** Without the record, the seal rests on this: a machine that went further than a copy was one of that copy's keepers, and its own copy is later. But a machine that loses its side drops its copy once the pair is protected. So the chain from the stale copy to the spares was cut.

**Fix.** That machine now keeps a *trace* (`spool/traces.h`): an empty spool with its copy's place and keepers. It hands that in when it is waited for, and the seal then waits for those keepers in turn. A trace also shows how far the lineage had got, so the spool says `damaged` if those are given up. It goes when its machine has a whole copy again, or has handed it in after the lineage's end.

| option | why not |
| --- | --- |
| Use the restored record's roll | A backup from before the spares took over names none, and an emptied arbiter has no roll. |
| Wait for every enlisted spare | Every pair of a fleet would wait for each retired spare, and a spare that was enlisted after the backup would still be missed. |

If the machine in the middle of the chain has lost its disk too, or is given up, the seal [waits for the operator](bug-stale-spool-behind-a-lost-disk.md).

**Cost.** 12 KiB on a machine for each pair whose side it has lost.

**Tests.** `SealsEvidence.MachineThatHasDroppedItsCopyStillLeadsToThoseThatWentOn`, `SealsEvidence.TraceOfAnOlderCopyChangesNothing`.
