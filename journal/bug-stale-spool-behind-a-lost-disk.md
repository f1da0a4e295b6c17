# After a restore of the arbiter, a stale spool was offered if a spare had lost its disk too

**Found by** reading the fix of [fleet-2](bug-stale-copy-is-sealed-without-the-spares.md). It was a known issue.

**How it showed.** Machine b's copy names the first spare as a keeper. That spare went on with a second one, and comes back with an empty disk. The stale copy was sealed, so committed messages came again and later ones reached no application.

**Cause.** The seal follows the keepers from copy to copy. It took "has handed in" for "has shown how far it went", which an empty disk has not.

**Fix.** Each spool and trace names the machine that made it (`Head::maker`). If a keeper has no copy of its own, the record does not know of it, and the pair has spares, the seal waits for `unknown-spare`. Every spare then calls, and only the operator ends that wait.

| option | why not |
| --- | --- |
| Wait for every enlisted spare, as was planned. | Only a running spare enlists again, so an emptied arbiter lacks just the one that is away. The embedded arbiter has no list at all. |
| End the wait when the second spare has handed in. | The first may have gone on with a third after that. |
| Count the copies against the keepers, and store no maker. | An old trace and a stale copy pass for two keepers' copies. |

**Cost.** One command, after the loss of the record, of both gateways and of a disk. It is also needed if the record is lost while spools of 3.0.0 are unsealed, since those name no maker. An arbiter that is put back under its old identity, to a record that names the empty machine, still hides the second spare.

**Tests.** `RestoredArbiter.*`.
