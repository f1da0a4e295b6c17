# Two commands could destroy the last copy of a spool

Review: new. Found by a tester. Status: mended.

| how it showed | cause | fix |
| --- | --- | --- |
| `fleet roll` restarted a gateway whose full disk had failed a spool. 49,237 SACKed messages were lost, and the roll said "done". | Only `drain` looked for such a spool. | The check is part of the cost of stopping a node, which `drain`, `reclaim` and the roll share. The roll's `--force` does not waive it. |
| The runbook's commands, run for each of two spools, overwrote the first export after its spool had been removed. | `spool export` truncated its file. | It refuses a file that is not empty, and the runbook names the file after the spool. |

**Tests.** `Roll.StopsNoGatewayWhoseSpoolIsOnlyInMemoryEvenIfForced`, `SpoolExport.DoesNotOverwriteAnEarlierExport`, and a mutant for each.

**Cost.** Such a pair cannot be rolled until its disk has room or the application has read the spool. A script that exports to one file again and again must remove it first.

The pair also [said "protected"](bug-protected-with-an-unsaved-spool.md) meanwhile.

Attacked: on real programs, `fleet roll`, `drain` and `reclaim` refused a gateway whose spool was only in memory, and a second export refused the file of the first. `reclaim --force` went on, and named no risk; it [now refuses too](bug-idle-spare-hides-its-spool.md).
