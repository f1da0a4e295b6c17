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

## Half the wake-ups, and a twentieth of the time

| change | wake-ups a second, before and after |
| --- | --- |
| A polled packet, and a heartbeat that brings only the outcomes of probes, wait for the next tick. | the loop's: 980, and 850 to 940 |
| After two pings in a row the loop reads the next ones together, 0.5 ms later. A request that comes just then waits as long. | the loop's: 850 to 940, and 490 |
| The backup threads look after 2⅛ intervals and not after two, when the loop's second heartbeat was just about to leave. | each one's: 225, and 127 |

On the busy Xeon the primary took 9.6 and 9.4% of a core with all three, against 9.9 and 10.2. The first two cannot be told apart in that noise, and the third saves 0.15.
We had expected 15%. But a wake-up that follows another finds warm caches, and costs about 10 µs. The tick after a sleep of 4 ms costs 170, and huge pages for the code or the heap do not change that.

The figure depends on the peers too. These are truly idle. The drill's `tuned` peers send about 3,000 heartbeats a second, and with those and 20 messages a second the primary takes 16% of a core on the Xeon and 23% on the EPYC, a quarter of it for sending the answers.

## Options that were not built

| option | why not |
| --- | --- |
| Read heartbeats only at our own tick | The news of the mate's death would wait for up to 4 ms. |
| Lock the phases of the two machines' heartbeats, so that two wake-ups share a warm cache | It gains what this does, and puts one machine always at the lease's worst phase. |
| An idle worker only answers `Role`s | It would save about 0.8, and leave a worker four pings in its timeout. |

## What stands in the way

We had guessed that skipped turns would save 4. But most of a turn's cost is work that goes by the clock, and so only moves to another turn. The heartbeats and the probes alone take 5.5, and the takeover's 20 ms and the verdict's age rest on those.
