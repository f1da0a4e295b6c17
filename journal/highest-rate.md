# Towards 600,000 messages a second

**Decision.** At the highest rates the gateway makes fewer packets: a routine SACK waits up to 25 ms for DATA to travel with, and DATA lingers for 3.5 ms. The thread of the streams sends packets
when the two packet threads are behind. The pair now carries 600,000 messages a second through a power cut on both transports, but its p99 is over 10 ms from about 400,000.

The drills are `tools/speed.py steady=N`: 5 s of `surge`'s traffic, every message judged, with four cores for each gateway on an otherwise idle virtual machine of 32. A figure is one run unless it says otherwise.

## The problem

With [a leaner loop](steady-path.md) and [a thread for the streams](streams-thread.md), 600,000/s had a median of 11 to 14 ms over UDP, and 26 over IP with a p99 of 234.

| the primary's threads | busy |
| --- | --- |
| the loop | 76 to 81% |
| each of two packet threads | 97 to 99% |
| the streams | 57 to 59% |

So the packets were the limit, with most of a core unused. There are 0.33 out and 0.43 in for each message. In a profile on 16 cores, sending was 80% of the packet threads' time. Half of their time was not
the gateway's work at all, but the bridge, the drill's capture (14%) and the peers' IP input, which all run on the sender's core. We left the rig as it is, so these figures compare with earlier ones.

## Fewer packets

Most associations have a message every 15 to 30 ms in each direction, so a SACK that waits 10 ms often leaves alone. These counts are from `pair_speed` at 600,000/s, with turns of 1 ms.

| a SACK waits, ms | if packets come every, ms | DATA lingers, ms | packets out for each message |
| --- | --- | --- | --- |
| 10 | 25 | 3 | 0.33 |
| 25 | 25 | 3 | 0.32 |
| **25** | **60** | 3 | 0.30 |
| 40 | 100 | 3 | 0.30 |
| 25, and for up to 4,000 bytes in place of 1,000 | 60 | 3 | 0.28 |
| 10 | 25 | 5 | 0.30 |
| 25 | 60 | 5 | 0.27 |

We had hoped for a quarter, and got a tenth. Most packets carry DATA, and only making it wait saves those. We kept the limit of 1,000 bytes, since a peer whose window is one packet needs it.
A tenth still matters near saturation. At 500,000/s over IP, the longer SACK delay and a linger of 4.5 ms took the median from 13.5 ms to 7.5.

A longer delay lengthens the peers' estimate of the round trip, so it begins only at 180,000 packets a second. We feared that it would lengthen a failover. With `tuned` peers and no shadowing, a power cut at 500,000/s stalled
for 1,104 · 936 · 983 ms with it, and for 1,001 · 1,109 · 990 without (16 cores).

## A third sender

| | |
| --- | --- |
| A third packet thread (`shards = 5`) | No gain: a median of 13.6 ms against 13.5. Five threads took no more of the four cores than four did, and waited for one up to 24% of the time. |
| The loop sends between its turns | Not tried. It has the least time to spare. |
| The streams' thread sends whenever 250 µs of work waits | At 520,000/s over IP on 16 cores the median fell from 13 ms to 7.3. But the log then waits for the packets: at 500,000/s over UDP the p99 was 25 ms against 13. |
| **The same, once 1 ms of work waits** | At 600,000/s over IP with packet rings, that thread was 71% busy and not 82 to 85, and the p99 was 15 ms and not 30 to 32. |

## What else we tried

| | |
| --- | --- |
| Gathering input for 1 ms and not 500 µs | It saves little, and a message waits for it at each of its steps. With 500 µs, and 3.5 ms of linger for 4.5, the median at 600,000/s fell from 8.3 ms to 6.6, for 5.8 µs of CPU against 5.5. |
| Pausing the engine at 400 unsent packets and not 1,024 | The senders ran dry, and the median was no better. |
| Following a rise in the rate within 10 ms | No gain that four runs could show. |
| Lingering for input only once it has waited 20 ms, and not 8 | The same. |

## Where it stands

These are three seeds, at 1cf4556 and in turn with `4f1461a`. No message was wrong in any run, and no takeover was needless.

| ms | messages/s | UDP | IP |
| --- | --- | --- | --- |
| p99 of `4f1461a` | 400,000 | 15 · 14 · 8.8 | 4,077 · 3,708 · 3,808 |
| p99 | 400,000 | 11 · 9.0 · 18 | 22 · 9.7 · 8.0 |
| | 500,000 | **979** · 9.5 · 15 | 23 · 34 · 21 |
| | 600,000 | 31 · 14 · 12 | 26 · 47 · 31; with `packet_rings` 18 · 19 · 10.3 |
| median | 600,000 | 6.9 · 6.7 · 6.4 | 9.1 · 10.2 · 8.7 |
| worst stall of a run with a power cut and shadowing | 400,000 | 90 · 94 · 61 | 131 · 81 · 82 |
| | 600,000 | 115 · 137 · 119 | 166 · 187 · 130 |

**The target is missed.** Over UDP at 400,000/s the pair is no better than `4f1461a`, whose median is lower in two runs of three. The gain is over IP, and in what the pair can carry at all.
The p99 is set by a few pauses of 20 to 100 ms in each run. We have not found how many of them are the host's. The run of 979 ms had a median of 156, and was not kept.

On 16 cores of a shared host, 300,000/s had a p99 of 6.6 · 5.3 · 146 ms over UDP and 7.1 · 5.4 · 6.1 over IP (c23daa2's changes). In the bad run the generator itself was 12 ms late.
An earlier build fell behind at 800,000/s, and at 600,000/s with `--cards`. In both cases the loop was saturated. With `--cards` it shares its core with a receive queue.

```sh
tools/speed.py --seed 201 steady=400 steady=400,ip steady=600 steady=600,ip struck=600 struck=600,ip    # 8 s each
```
