# A log is resumed only on evidence from outside its disk

The comparison of logs and probation were replaced: [nothing resumes without proof](proof-only.md).

Each node notes in memory what it has revealed, and which mate may have revealed more. After a crash of one or both processes those notes prove a log the latest, so the resumption is as exact as a takeover.
After a boot, a log that only one machine wrote is spooled, and one that both shared to the end is resumed on probation.

## The problem

A lone primary's WAL was resumed on its own word and that of a mark which is a second behind. So a WAL or an arbiter that was put back undid commits, reused TSNs and revived ended lineages.
Every honest resumption paid for that: probation, 4 s without new sends, two minutes in which a duplicated packet ended a call, and a backlog that came back as *unknown*.

We first took every excuse for a put-back WAL out of the simulator, and let it put back one WAL, both, and the arbiter, by a crash or a boot. The old rule then served a stale copy in 132 of 1,000 seeds.

## The options

| rule | stale copies served | why, or why not |
| --- | --- | --- |
| The WAL's own word, with probation | 132 of 1,000 | As above. |
| A write to the arbiter before each release | not built | It is exact. But the arbiter's outage would stop a lone primary, and after the loss of a site every pair is alone at once. |
| A swap at a clean stop | not built | It would keep the calls of peers that outwait a planned reboot. But a site's backup is typically taken just then, with the arbiter. |
| The notes alone (a736675d) | 0 of 1,000, with no excuse | It deletes probation too. But a site that loses power would always drop its calls and make a spool. |
| **The notes, or two logs that were shared to the end** | 4 of 1,500, each after a boot | Chosen. What is left is [a limit](limits.md#two-logs-that-have-both-forgotten). |

## The note

It has the node's incarnation, a stamp, and the one other incarnation that may have revealed more. `tests/model/notes.pml` passes with 8 million states, and refutes each of these simpler rules.

| rule | what goes wrong |
| --- | --- |
| The record proves that nobody took over | The arbiter was put back. |
| The mate's disk proves it | That was put back too, or was too bad to have anything. |
| An admission is noted with the next commit | The standby takes over before any, and the arbiter is put back. |
| A successor names its new standby, and keeps its stamp | That stamp rested on the predecessor's note, which is no longer asked for. |

A successor goes on naming its predecessor until its first commit. We first meant it to note the stamp that it inherits. But neither disk may have that yet, so killing both processes a millisecond apart would have dropped the calls.

## What went, and what it costs

- **The quiet time.** A comparison now waits until both machines have been up for 4 s, which a real boot has taken anyway.
- **A mate's later disproof of a WAL,** and the round trip after each sync that fed it. No log is resumed without the mate's word any more, unless it is proved.
- ***Unknown* for a backlog.** No log that lacks a revealed end is resumed, outside the limit. While the record names a standby, the notice still waits for both disks or the mark, and says *unknown* if it can have neither.

A lone primary or a single gateway that boots now drops its calls, even after a clean stop. Its messages and its checkpoint come as a spool, which leaves out what was committed.
Only peers with RFC 9260's timers outwait a boot. The same holds if a site's two machines lose power so far apart that one has gone on alone.
A primary whose standby could still have taken over needs that machine back too.

## The WAL of version 1

Version 1 left no note, and to spool its WAL always would drop a single gateway's calls at each upgrade. So we first resumed it by that version's own rule.
But then the backup that was taken before an upgrade served its ended lineage again after any boot.

| evidence | a backup that it lets through |
| --- | --- |
| The last segment was written in this boot. | One that `cp` puts on a machine that has just booted, which is how a lost machine is usually rebuilt. |
| That, and this version has left no note. | The same. It also refuses a second upgrade after a return to version 1. |
| **The last gateway here was of version 1, began in this boot, and the last segment was written after that and not changed since.** | Only one that is put back, with no trace in its times, between that process and the next. That is [a limit](limits.md#two-logs-that-have-both-forgotten). |

Version 1 leaves its socket in `run_dir` however it ends, and the kernel has dated that. This version clears the date of its own. Any other WAL of version 1 is spooled, whole; `tests/stored` puts one back in five ways.
The times are the wall clock's, so a large step of that clock, or a `chown` of the WAL in mid-upgrade, costs a reported restart.

## Where an epoch ended

A takeover or a proved resumption notes in the record the stamp from which it goes on. Each copy knows the index of its commits in doubt, and the checkpoints that they replaced.
So its spool drops the messages of a commit that the successor had, and takes back the checkpoints of one that it lacked. An earlier try took back every checkpoint in doubt, and so lost accepted ones.
The record keeps 16 such stamps. Version 1 drops them, so they are left out of heartbeats and of the comparison of two records.

## Wrong guesses

- That the run folder is always in memory. In containers and in most tests it is not, so the page then lies in /dev/shm, behind a link.
- That a copy in memory is as good as a WAL. With memory alone, a primary that had given up on a reset arbiter resumed from its memory, and confirmed messages that had no second copy (4 of 300 seeds of `resets`).
- That the rule on duplicates could go with the quiet time. It ends honest calls, but without it a send is dropped silently, so it is back for comparisons.
- That a lone primary's note is enough at any age. After `cold_start_after_ms` its mate may have ended the lineage, in a store that was then put back.
