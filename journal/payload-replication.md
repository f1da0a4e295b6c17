# Replicate payloads before the SACK, or SACK once the application has the message

**Decision.** The standby gets each message's payload before the peer gets its SACK. We also built the other way, which holds the SACK until
the application has committed, and it saves about 40% of the link. We removed it, because an application that stops for a few seconds then
makes peers abort.

**The question.** A SACK tells the peer that it may forget a message, so by then a second copy must exist. That copy can
be the standby's, which costs link bandwidth and the standby's memory. Or we can sync control state only, and hold the
SACK back until the application has the message: until then, the second copy is the peer's own.

**Both were built.** Commit `07e41a4` has the second behind `limits.sack_after_commit = true`; `8d24e38` removes it.

- The log says that a message came (TSN, stream, size) but not what it was, so deliveries keep their numbers.
- A SACK leaves out every TSN that the application has not committed. It must be the commit and not the library's
  receipt, or an application that dies with its machine takes the only copy with it.
- After a takeover the survivor's mailbox has *hollow* entries, with no payload, which the peers' retransmissions fill.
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

**Measured again at full load.** The same commit, on 8-core virtual machines that ran nothing else: 2,000 associations and 30,000
messages/s each way, the two designs in turn on one machine, three fresh seeds, every message judged. "Skewed" is 45,000 messages/s
each way of 64 to 1,000 bytes, with a Zipf exponent of 1.2. Waits are from due to delivered, in the worse direction. First with a
prompt application and no fault, for 30 s:

| | | p50, ms | p99, ms | worst, ms | CPU per message, µs | primary to standby, MB |
| --- | --- | --- | --- | --- | --- | --- |
| `rated` | replicated | 1.3, 1.3, 0.9 | 7.0, 6.9, 4.5 | 36, 31, 23 | 26.1, 26.3, 24.8 | 576, 578, 581 |
| | SACK after commit | 1.3, 1.2, 1.3 | 5.2, 4.5, 5.9 | 21, 15, 23 | 25.2, 25.2, 24.7 | 353, 350, 353 |
| `rated`, a slower machine | replicated | 2.4, 2.3, 2.5 | 19, 20, 24 | 81, 67, 83 | 26.6, 26.5, 26.9 | 561, 565, 559 |
| | SACK after commit | 2.1, 2.0, 2.8 | 14, 16, 24 | 165, 105, 177 | 25.1, 25.1, 25.0 | 344, 347, 346 |
| skewed, the slower machine | replicated | 3.6, 3.8, 4.5 | 24, 25, 37 | 121, 78, 108 | 17.9, 18.1, 17.7 | 826, 832, 828 |
| | SACK after commit | 4.0, 3.1, 3.2 | 14,630; 9,630; 8,959 | 15,286; 9,907; 9,982 | 16.7, 16.8, 16.7 | 497, 499, 499 |

`rated` was run first on the slower machine, where the judge found the load generator to be the limit in all six runs, and so once more on
a faster one. All twelve missed its p99 of 3 ms; the peers, both gateways and the application share the eight cores.

Then through faults, at rated load. The application's faults meet `stock`, `tuned` and `carrier` peers in equal numbers, and a wait
behind one counts from its end.

| | | p99, ms | worst, ms | peers' retransmissions | associations aborted | peak memory, MB |
| --- | --- | --- | --- | --- | --- | --- |
| `card-failure`, the slower machine | replicated | 133, 178, 163 | 1,036; 963; 1,103 | 15,085; 15,067; 15,031 | 0, 0, 0 | 54, 53, 53 |
| | SACK after commit | 2,676; 4,035; 10,469 | 4,659; 4,705; 11,045 | 15,254; 14,915; 14,995 | 0, 0, 0 | 53, 52, 56 |
| `shadowing` | replicated | 15, 15, 14 | 95, 94, 96 | 6, 0, 0 | 0, 0, 0 | 54, 54, 53 |
| | SACK after commit | 663, 621, 13 | 995; 1,350; 190 | 44, 0, 28 | 0, 0, 0 | 55, 54, 53 |
| application killed for 1 s | replicated | 158, 168, 146 | 183, 197, 170 | 0, 0, 0 | 0, 0, 0 | 68, 73, 71 |
| | SACK after commit | 177, 200, 417 | 288, 315, 650 | 13,505; 14,657; 16,128 | 0, 0, 0 | 64, 62, 62 |
| stops reading for 1 s | replicated | 35, 18, 20 | 42, 20, 24 | 0, 0, 0 | 0, 0, 0 | 59, 58, 58 |
| | SACK after commit | 94, 152, 89 | 197, 327, 208 | 10,757; 10,844; 10,922 | 0, 0, 0 | 48, 48, 48 |
| stops reading for 20 s | replicated | 1,665; 1,762; 1,262 | 1,738; 1,838; 1,306 | 455; 1,672; 307 | 0, 0, 0 | 220, 219, 219 |
| | SACK after commit | 3,548; 2,777; 7,449 | 4,133; 3,395; 7,899 | 251,013; 250,685; 248,951 | 4,475; 4,447; 4,482 | 167, 191, 158 |

No run lost, repeated or reordered a message, apart from those that failed with an aborted association. Peers dial
again, so one association can abort many times; none
was a `stock` peer's. SACK after commit failed `card-failure` (limit 1,000 ms), the skewed load (3,000 ms) and the 20 s stop in every
run, and `shadowing` (250 ms) in two of three. With payloads replicated, `card-failure` missed its limit too, in two runs of three. The
later code (87ee4f6) passed with the same seeds on the same machine, at 689, 783 and 719 ms.

**The choice stands, and has a second reason.** In each failed run of the skewed load and of the failovers without payloads, the
worst wait was an inbound message of the busiest association, which carries 10,000 and 3,700 messages a second. The likely
cause, not traced: its peer can send only one congestion window for each commit of the application, so it falls behind, or is slow to
make up a takeover's backlog. At scale 0.3 no association was that busy. It may also explain the worse figures of the first attempt at full scale.

**What we had expected wrongly.** That copying payloads would cost much CPU time: at scale 0.3 it does not show beside the system
calls, and at full load it is 8% at most. And that hollow entries would lengthen the stall at a takeover, since one holds up the whole
mailbox until its peer retransmits. At scale 0.3 they did not: the worst stall is already some peer's retransmission timeout, and with
shadowing the standby's kept packets can fill the entries at once. But we were wrong to conclude from that that the two designs stall
alike. At full load the stall without payloads is two to fourteen times as long.

**Chosen:** replicate payloads. At rated load the primary sends its standby about 65% more, some 155 Mbit/s instead of 95. The other
way would deserve a second look only on a link that thin, with an application that never stops and no busy association.
