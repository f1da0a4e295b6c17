# Tests of the verdict that 3.0.0 changed

| test | it demanded | it demands now | why that is as strict |
| --- | --- | --- | --- |
| `Probes.StandbyOfTheEarlierVersionIsToldOfAnyFlaw` | A standby of 1.0.0 is told of a flaw in its own terms. | Deleted. | A mate of 1.0.0 no longer pairs. |
| `UnsavedSpool.CountsAsSavedOnOneDiskBesideAMateOfVersionOne` | One disk will do for a spool beside a mate of 1.0.0. | Deleted. | Likewise. Every spool now needs both disks, as `IsAFlawAndForbidsStopping*` demands. |
