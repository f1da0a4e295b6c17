# Long queues that ended amid a rewrite of the WALs stopped the whole pair

**Found by** the outside test of the peak (peak-2). 600 associations with 2 MB each were aborted, on disks of 200 MB/s. All traffic stood still for 7.5 s, and a healthy peer lost 19 of its 20 associations. 3.0.0 has it too.

**Cause.** An end first restates its queue to each follower that is amid a snapshot. `WorkPace` let them go by the clock, at 333 MB/s, whatever the disks took. Every commit then waited behind all of that.

**Fix.** The ends have a pace and the filled holes another. Each also stops while 8 MiB of what it has released is not committed. So they put at most twice that much before anybody's commit.

| other option | why not |
| --- | --- |
| Wait while the disks are behind | Under a lasting load they always are, and no hole would ever be delivered. |
| Charge by the disks' measured speed | We do not know the standby's, nor whether it is amid a snapshot. The commit shows both. |

**Measured** with `ends_amid_a_rewrite.py`, one run each.

| | calls lost of 20, and longest wait, before | after |
| --- | --- | --- |
| the application aborts them | 19, 7.5 s | 0, 0.2 s |
| their holes fill | 0, 5.7 s | 0, 0.1 s |

With [sends that are left out of the end](bug-end-restates-its-queue.md) too, on disks of 200 MB/s, no call was lost. These are the longest waits in seconds, one run each on a busy host.

| | 600 associations | 2,000 (4 GB) |
| --- | --- | --- |
| the application aborts them | 0.3 | 0.7 |
| their peers restart | 1.1 | 0.7 |
| their peers vanish | 0.6 | 0.3 |
| their peers abort | 0.3 | not run |
| their holes fill | 0.1 | 0.8 |

**Cost.** Behind commits of over 20 ms, long queues drain more slowly than before: at 80 MB/s if a commit takes 0.1 s.

**Test.** `LongQueues.AbortsWaitWhileTheEarlierOnesAreNotCommitted`.

**Our first form had one pace for both,** and the ends always asked first. The outside test of this fix (limits2-1) had a healthy peer lose one packet while 1,000 full associations ended. Its messages were acknowledged, and waited 5.7 s for the last end.
`LongQueues.MessagesBehindABystandersHoleDoNotWaitForTheEndsOfOthers` is the test.
