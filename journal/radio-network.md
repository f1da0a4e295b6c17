# The verdict with 6,000 hosts that come and go

With 6,000 hosts and 64,000 associations, of which one host a second leaves for 10 s, the pair is now mostly protected, and mostly drains without `--force`.
It is protected again 1.1 to 1.3 s after the standby's next trial begins, and so within 4.8 s of a repair. The rule behind most changes is that a peer which has left counts against nobody, however that first shows.

The runs had real gateways on four cores of a busy machine, with 500 messages/s, one run before and two after.

| | before | now |
| --- | --- | --- |
| at rest | partly protected from the 15th second on, for good | protected in every sample of 40 s in one run. In another, one association was exposed for about 16 s |
| `drain` | refused for 7 exposed associations | done three times in 1.7 to 3.5 s, and refused once for that association |
| from the trial until redundant | 5.8 to 10.2 s | 1.1 to 1.3 s |
| from then until protected | never | 0 to 0.4 s |

## Why associations were exposed

| cause | mend |
| --- | --- |
| An association's own timeouts show a peer's absence in 1 s, and the probes only after up to 6 s. Meanwhile it had "no path". | One whose paths have all failed counts as away. |
| One timeout made its only network a "lost network", which adds 2 s to the outlook. | A network is lost only while another works. |
| An idle association lost a heartbeat on one path, and the other looked sound until its own, up to 30 s later. The same happened at the peer's return. | The first loss on a path prompts a heartbeat on the others, and so does its recovery. With the two above alone, `drain` was still refused for 2 associations. |
| After the address had moved, a failed path waited for its turn among 64,000 heartbeats, for up to 12 s. | It does not wait. |
| The count was that of the last walk, which takes 8 to 14 s. | The exposed ones have a walk of their own. |

## Why the proof was slow

A standby whose address is withheld counts as cut off, so afterwards every peer must answer it again.

- That went at 32 rounds in 12 ms. It is now 128 while the verdict waits for that machine, and the standby's heartbeat carries twice the samples. With 96 the proof took 1.4 to 1.8 s, which can miss the 5 s.
- A peer that had just left held up the proof for 9 s. Both machines now ask it at once, statelessly too, and its silence to both ends the doubt.
- A missed peer that left before the repair kept the blame for 10 s. That now ends when another missed peer answers. We first only passed over such a peer, and when it returned and answered the primary first, the old blame cost the standby its address again.

A new primary also said "protected" for 50 ms after its mate had given way, since its own table was a round behind. It now inherits the doubt.

## The one that stayed exposed

Real gateways did not show it again in 500 outages, so we swept one association through 6,000 absences on virtual time. Five left it exposed for 2 to 25 s.
In each, DATA had timed out on one path and heartbeats on the other, a little out of step. The peer came back between the two, so the DATA was answered and the heartbeat was lost.
The answer should have prompted a heartbeat on the other path, but `Paths::Suspect` asks nothing within RTO.Min of the last one, and after six failures the next comes in 30 s.
An answer on a failed path now asks each other failed path, unless its heartbeat left later than the answered one. None of the 6,000 is then exposed for half a second.

Our first sweep had only idle associations, and found nothing: their heartbeats time out in step.

**What is left.** The wait for the trial is 3.5 s of the 4.8. A held-down standby could probe from its address without holding it, and ask for a trial when that begins to work.
An idle primary uses 55% of a core at this size. The walks over the peers and the associations are likely most of that, and have not been profiled.

**Tests.** `ThousandsOfPeers.*`.
