# A sign of life needs no turn

**Decision.** While the pair is calm and the load is light, a ping or a heartbeat that says nothing new is read, and the node's turn waits until it is due anyway. That is within 4 ms.
It takes about a tenth off an idle gateway's processor time. The target of 7% of a core with 16 workers is still missed.

## The problem

With 2,000 idle associations and 16 workers the primary took 11.9% of a core, in 610 wake-ups a second. Each runs cold code. These are percent of a core on a shared Xeon, in one profile each.

| | before | after |
| --- | --- | --- |
| sending heartbeats, and the threads that repeat them | 2.5 | 2.4 |
| probes, and the walks of the checks | 2.3 | 2.1 |
| the rest of the node's turns | 2.9 | 2.1 |
| pings and `Role`s, with the link's few bytes | 1.7 | 2.4 |
| reading heartbeats | 0.7 | 1.0 |
| sleeping and waking | 0.7 | 1.1 |

Without the profiler it was 11.9 before and 11.3 after, and without workers 9.7 and 8.8. The first column had [records of our own](copies-of-a-message.md), which account for 0.7 in the fourth row.
On an idle EPYC with whole-program optimisation it is now 8.3 with the workers and 7.0 without, in one run.

A heartbeat still gets its turn at once if the fence would close within three intervals. So the lease's least margin is what it was at the worst phase of the two machines' heartbeats.

## Options that were not built

| option | why not |
| --- | --- |
| Read heartbeats only at our own tick | The news of the mate's death would wait for up to 4 ms. |
| Lock the phases of the two machines' heartbeats, so that two wake-ups share a warm cache | It gains what this does, and puts one machine always at the lease's worst phase. |
| An idle worker only answers `Role`s | It would save about 0.8, and leave a worker four pings in its timeout. |

## What stands in the way

We had guessed that skipped turns would save 4. But most of a turn's cost is work that goes by the clock, and so only moves to another turn. The heartbeats and the probes alone take 5.5, and the takeover's 20 ms and the verdict's age rest on those.
