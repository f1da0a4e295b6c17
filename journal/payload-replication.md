# Replicate payloads before the SACK, or SACK once the application has the message

**The question.** A SACK tells the peer that it may forget a message, so by then a second copy must exist. That copy can
be the standby's, which costs link bandwidth and the standby's memory. Or we can sync control state only, and hold the
SACK back until the application has the message: until then, the second copy is the peer's own.

**Both were built.** Commit `07e41a4` has the second behind `limits.sack_after_commit = true`; `8d24e38` removes it.

- The log says that a message came (TSN, stream, size) but not what it was, so deliveries keep their numbers.
- A SACK leaves out every TSN that the application has not committed. It must be the commit and not the library's
  receipt, or an application that dies with its machine takes the only copy with it.
- After a takeover the survivor's mailbox has hollow entries, which the peers' retransmissions fill.
- When a peer retransmits what the application has yet to commit, the answer is a SACK with a closed window, so that the
  peer counts it as a probe and not as an error.

Three things were left replicated. Fragments, because a message larger than the peer's congestion window could never be
completed without SACKs; chunks that arrive out of order, which share their queue; and all outbound payloads. Deliveries
also still waited for the standby. A fuller version could save the outbound bytes too, and one link round trip inbound.

**Measured** with one binary, alternating, on a machine shared with other work. Scale 0.3 is 600 associations and 9,000
messages/s each way. Times are inbound, in milliseconds.

| | payloads replicated | SACK after commit |
| --- | --- | --- |
| `rated`, scale 0.3, 15 s, seeds 1, 2, 3: p50 | 0.80, 0.28, 0.46 | 0.42, 0.35, 0.44 |
| p99 | 23.7 (the generator was behind), 1.2, 4.6 | 2.5, 1.3, 4.7 |
| CPU per message, µs | 48.9, 47.8, 51.5 | 50.2, 49.1, 50.9 |
| bytes on the link, MB | 101, 117, 110 | **79, 80, 77** |
| `card-failure`, scale 0.3, one run: worst stall in each fault, either way | 702, 414 | 682, 413 |
| `shadowing`, scale 0.3, one run: the same | 49, 119 | 46, 86 |
| application killed for 1 s (200 associations, 3,000/s): peers' retransmissions | **0** | 1,547 |
| application stops reading for 20 s (the same load): peers' retransmissions | **16** | 27,180 |
| associations aborted | **0** | **449** |
| gateway's peak memory, MB | 63 | 56 |

No run of either lost a message. Seed 3 of `rated` missed its p99 of 3 ms in both, as did seed 1 with payloads
replicated; the spread between seeds is the machine's, and is larger than any difference between the two. At full scale the load generator
could not keep up in any of three pairs of runs, so they decide nothing. For the record, the inbound p99 was 2.3, 0.03 and
3.3 s with payloads replicated, and 5.7, 17 and 6.5 s without.

**What decides it is the last test.** The first association was aborted 3.7 s after the application stopped. usrsctp
gives up on a chunk that it has sent 30 times, whatever the window says, and a `carrier` peer sends it every 120 ms.
Of the aborts, 315 were by `carrier` peers, 134 by `tuned` and none by `stock`, whose timer backs off. A gateway that
replicates payloads can keep such a peer alive by accepting a probe now and then. One that does not cannot acknowledge
anything, so its 2 MB window shrinks to one congestion window, and the application's every hiccup becomes part of the
peer's round-trip time. An application's restart must not be the peers' business.

**What I had expected wrongly.** That copying payloads would show in the CPU time: it does not, beside the system calls.
And that the stall at a takeover would be longer without them, since one hollow entry holds up the whole mailbox until
its peer retransmits. It was not: the worst stall is already some peer's retransmission timeout, and with shadowing the
standby's kept packets can fill the entries at once.

**Chosen:** replicate payloads. It costs about 40% more bytes on the link, some 60 Mbit/s in all at scale 0.3. The other
way would deserve a second look only on a link that thin.
