# The tests that were made strict again, and the old leads

An audit of 3.0.0 found tests that had become weaker than their lists said. This is what became of each. [The outside judges](bug-judges-cry-wolf.md) and [the planted bugs](mutants-settled.md) have their own entries.
The machine's load was 60 to 170 on 32 cores throughout, so no time here is a measurement.

## The simulator

| it was | it is |
| --- | --- |
| Without `--shards` it never gathered a sync. | Every class does. That [showed a bug](bug-standby-applies-many-ends.md) at once, which has since been mended. |
| Two libraries could both give one send's notice in any seed without `wal.always`, and after any fault of a disk. | Only if a WAL or a spool was lost, or a machine given up, after the send was written. |
| A fault of a disk excused a spool's repeats for the whole run. | It excuses those of the letters before it. Without `wal.always` they are all still excused. |
| `stops` had about 56 seeds without `wal.always`. | It has 300 more with varied settings, as before 3.0.0. |
| The test of a timeout after a power cut in a storm had gone. | `--stall power-cut-in-a-storm` cuts the power under the worst that `storms` can draw. Its 12 seeds pass, with a worst stall of 0.6 s. So it guards the case, and [the old seed](bug-power-cut-in-a-storm.md) stays untraced. |

### Fresh seeds

**79,602 ran, where a million are wanted. None lost, repeated or reordered a message.** Half had `--shards`.

| build | seeds | classes left out | failures |
| --- | --- | --- | --- |
| b62a37db | 14,166 from 6100000000 | `slow-cores`, `chokes`, `unasked`, `storms`, `surges` | none |
| b1233cd7 | 43,508 from 6200000000 | the first three | 4 |
| dddc1cc4 | 21,928 from 6300000000 | none | 43 |

| failure | seeds | what is known |
| --- | --- | --- |
| A worker never gets a share. | `relays` 6200007230 and 6300002194, of 1,400 or so | Another worker does not yield. 6d99a903 mends a cause that was found by reading. No sweep has run since. |
| **A sound pair says that a signaling network is down.** | 3 of `sites`, such as 6200020232 and 6200034702 with `--shards` | Untraced. Those two have two networks, and still fail on dddc1cc4. |
| **A message waits 3.7 s after a crash of a pair that said "protected".** | `sites` 6300011732 | Untraced. A rule drops one peer's packets from the start, and the crash comes at 120 ms. |
| **A message waits 3.08 s after a crash in a storm.** | `storms` 6300004760 with `--shards`, of 134 | Untraced. A switchover had come 2.7 s before. It may be [the old bug](bug-power-cut-in-a-storm.md). |
| A message waits 3.004 s after a storm on the link. | `surges` 6200029532 | No machine failed. We did not check that it is the known stall amid bursts. |
| Stalls on a choked link; packets that wait on slow cores, and two timeouts | 10 of 194, and 29 of 256 | By their messages, the known issues of those classes. Not traced. |

## Other tests

- **The rings** have their tests of VLAN tags, of a downed interface and of the fence again, now in both families. A VLAN interface is still untested: this kernel has none.
- **A WAL that is not synced** cannot be shown by a power cut of a loop device. `disks.sack_waits_for_the_flush_*` holds up the flush of a real gateway, and demands that no SACK leaves.
- **`StarvedWorker.*`** had come to allow 50 turns for 50 packets. It had failed by chance because a job is due by the real clock. It now counts from that moment, and demands one turn again.

## The sanitizers

AddressSanitizer and UndefinedBehaviorSanitizer found nothing in the product, on 11088ba9.

| what | outcome |
| --- | --- |
| `cli`, `exec_sidecar`, `exec_fence`, `replay`, `client_sockets` | Passed. |
| `host` | 291 of 292 passed. The other demands an ordinary priority, and we ran at the idle one. `Scarcity.*` first ended the run with a false report: without a free descriptor, the check of an object's type fails. The test now has that type checked beforehand. |
| `exec_pair` | 919 cases passed, and no report was written. Six failed: one by its limit of 3 s, one set a held request aside, three had a command time out or find no primary, and one met our own limit of 400 s. That limit also cut three files short, and `test_archive.py` hung in `curl`. |
| `threads`, under ThreadSanitizer | Passed, and caught `wal-counts-its-backlog-without-an-atomic`. |

`operations`, `exec_sockets` and `exec_relays` have not run under them.

## Scenarios

21 ran on 11088ba9 with seed 9101, both judges, and 1,500 messages/s. Each fault struck once. 18 of them had never run on 3.0.0. **None lost, repeated or reordered a message, except where the script destroys copies on purpose.**

| outcome | scenarios |
| --- | --- |
| passed | `disks`, `resume-both`, `bad-disk-both`, `slow-disks-both`, `spool-twins`, `spool-read`, `last-copy-memory`, `resume-memory`, `both-stop-memory`, `resume-both-refusing`, `bad-disk-both-refusing`, `lone-disk-refusing` |
| **a spool was called damaged, and nothing was missing** | `spool-memory`, `spool-twins-memory`. In both, the lone primary crashed while its WAL was filling. That fault did the same twice on b1233cd7, and then left an empty, damaged spool of set-aside messages for good. |
| a spool was called damaged, in a script that destroys copies | `at-once-memory`, `put-back-twins` |
| spools of parked notices stayed (engine-4) | `put-back`, `spool-copied` |
| the judge erred, and is mended | `corruption`: an ABORT answered a stray packet, and the peer logged its close 10 ms late. |
| spoilt | `long-stop` cannot make its backlog at that rate. In `spool-remote-twins` the starved twins deposed each other, and read the spool only after 90 s. |

## The leads of 3.0.0

| lead | verdict |
| --- | --- |
| J1, a stop loses a message with default settings | **Shown,** by the outside test of the record, and [mended](bug-stop-frees-the-only-copy.md). |
| J2, J3: storms that were put down to the checker | The causes that were supposed of 86140 and 85036 do give those findings. 86000 and 72454 cannot be settled, since their records are gone. |
| J4, 43 scenarios | 18 have run at a light load, as above. 25 have not. |
| J7, the mutants | Settled, but for two. |
| J9 | The workloads [have run](workloads-at-full-scale.md). The sanitizers are above. |
| J10, J11 | Mended, but for the spools' checks without `wal.always`, VLAN interfaces and a whole pair in a VRF. |
| J20, a roll from 8d79fdb8 | Void: this version does not pair with it. |
| J21, no storm gives a machine up | Still true of `overlap.py`. The outside test of the record played 24 such storms, and found no loss. |
| J5, J6, J8, J12 to J19, J22 to J25 | **Not settled here.** Most need idle cores, or records that are gone. |
