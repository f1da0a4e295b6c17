# Three simulator failures that were the checks' own

A run of 550,000 seeds at 90b246e2 gave three failures that looked like a stray ABORT, a repeat and a loss. Each was traced with that build.

| seed | what happened | outcome |
| --- | --- | --- |
| `multiple --shards` 90230757 | A lone primary slept for 4.5 s. Its mate made a cold start, rightly aborted a peer, and was lost. The arbiter was wiped, so the sleeper went on. The check asked at the end of the run whether the association's lineage was over, and by then it no longer was. | The check now also asks when the association ends. |
| `rollback` 80003199 | A spool was released. Then both gateways and the applications died, and both WALs and the arbiter were put back. The second cold start named its lineage as the first had, so the check took it for the log that had the release. The message came again, flagged. Nothing was left that knew of the release. | The check forgets a release only if all three stores were put back to before it. |
| `disks` 80003628 | A lone primary acknowledged a message, and its WAL was then damaged. The application was told, as docs/failures.md says. The check refused that excuse, because the mate's disk had the same message. | The check is unchanged, and can still fail so. |

For the last, our first guess was that a stopping primary had sent its SACK before the sync. A print of each segment's contents refuted that.
The mate's copy was of an earlier transmission, in an epoch that had never acknowledged it. A whole copy of a later epoch had replaced that segment, and a power cut came before its removal.
A node spools its latest copy, and not the segments which that has replaced. The check allows a node to drop them, but counts them for as long as the files are there.
