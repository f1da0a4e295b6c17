# A takeover and a rejoin with a reserve

**Decision.** A successor begins at the pace that the log has shown, and sends no packet that nobody waits for. A returning mate does one thing at a time: it takes the snapshot, writes its WAL, and only then gets its address.
Its link is read however late its loop is.

This goes on from [takeover-at-the-peak.md](takeover-at-the-peak.md). The drills are `tools/speed.py ten=N,cut` on a Xeon, with compilers on the peers' cores and on the same disk. Each figure is one run, and runs of one build differ by a factor of two.
We switched the changes off one by one in a build that printed a line for each turn.

## Where the time went

**The cut.** A successor is short of *sending*. Its six cores send 750,000 packets a second over IP, and the steady load takes half of that. At 600,000 messages a second it sent these between 20 and 200 ms.

| thousands | after the cut | in as long a steady time |
| --- | --- | --- |
| all packets | 90 | 60 |
| HEARTBEATs, which announce the adopted address | 18 | 0 |
| lone SACKs | 31 | 18 |
| DATA chunks that were sent again | 4.5 | 0 |

It also took its first 35 ms for a light load, and did them on the loop alone, in turns of 4 to 6 ms.

**The rejoin** was worse than the cut from 850,000 on. The returning mate got its address, began to gate the output, and began its WAL, all in the same millisecond. Its loop was then 96% busy while its other cores idled.
It fell 40 to 70 ms behind with the log. A stream that is 512 KiB ahead of the loop was not read any further, and the transport's acknowledgements are in that stream. So the mate stopped sending too, and shed 9,000 packets that it should have relayed.
The busiest peers timed out, and took a second to catch up.

## What each change gained

The waits are in ms. *Late* counts the associations with an inbound message that waited over 200 ms in the cut.

| change | run | without | with |
| --- | --- | --- | --- |
| The successor inherits the pace (951dff7f) | 900, IP: late; worst outbound | 577; 291 | 250; 162 |
| Announcements wait while DATA comes in without them (17d30121), before the wait for that sign was added | 900, IP: late; worst outbound | 402; 166 | 239; 117 |
| The last SACK is left out (4e7f11ee) | not timed by itself; it was up to 20,000 packets | | |
| The link is read 16 MiB ahead (e2aae47a), with 8 in these runs | 850, IP: worst of the rejoin, in; out | 822; 747 | 274; 303 |
| The first snapshot yields to the log (7b2faee5) | 850, IP: the same | 366; 275 | 197; 47 |
| | 850, UDP | 331; 131 | 327; 158 |
| The address waits for the WAL (c81fd24e) | 900, UDP, `whole`: the same | 413; 288 | 172; 45 |
| | 900, UDP | 337; 296 | 171; 43 |

The first four together, at 850 over IP, took the cut from 671 ms with 1,456 late to 443 with 456. The first two and the sweep below took 750 over IP from 330 ms with 130 late to 299 with 27, and its rejoin from 202 to 47.

**The announcements** are for a firewall on the gateway that tracks connections. To put them off in every heavy takeover would have cost such a site 200 ms and a timeout of every peer. So a shard waits only once eight of its associations have had DATA come in unannounced, and for up to 40 ms to see whether they do.
A site whose tracking still knows the older associations, and not the newer, makes the newer wait 200 ms. We did not measure that.

**The address** waits for a second at most, and only under a heavy load. The standby is in sync meanwhile, but the pair says `protected` about 0.2 s later.

## With all of it

These four runs of `whole` had every change, and the other work of 3.1.0 so far. In each the peers' and applications' cores were at their limit, and just after the last we found simulators at normal priority on those cores. So they show no pass, and their misses may be the machine's.

| | worst wait, ms | when |
| --- | --- | --- |
| 750, IP | 446 | not in the cut, which had 384 |
| 750, IP, with cards | **501** | in the cut |
| 750, UDP, with cards | **15,963** | It fell behind as the load came on, 6 s before the cut. |
| 600, UDP, with cards | **679** | not in the cut, which had 514 |

## What failed

- **To send every SACK that may be owed at once** (120e2117). Each such SACK starts a peer's timer again, so we expected the worst wait to fall to 170 ms. But 20,000 packets lay unsent, and the node read nothing for 25 ms.
  At 850 over IP 1,181 associations were late with it, and 272 without. At 900 they were 239 and 172.
- **To send unasked SACKs for 60 ms, and not 30.** 272 were late with it, and 118 without.
- **To sift the standby's tail later by its own lateness.** The mate's turns took half as long, but the rejoin's worst waits were 325 and 334 ms with it, and 270 and 320 without. [The tail now finds its own delay](../src/node/tail.cc).
- **A gain that was none.** Our first run of the address's wait showed a rejoin of 59 ms, because the address never moved. A standby without one had failed its trial, and was held down for 3.5 s. The trial now begins when the address is lent.

## Wrong guesses

- **The applications resend late.** Their first sends were read 8 to 12 ms after the role. Their DATA then lingered for 25 to 45 ms, because the requests' age looked like an overload.
- **Cold engines are the cost.** About 10,000 associations are built in the first 20 ms, beside the other work. We built no engine ahead.
- **Our first six runs** let compilers use the successor's cores, as a profile showed. Their worst waits were 303 ms at 600, 707, 3,896 and 6,242 at 750, and 2,621 and 2,996 at 900. The table of packets is from the first.
- **Commits slowed to 80 ms** from 200 ms after each cut, and one run took 991 ms for it. That ended when the WAL's writer got real time.

## What stands in the way

- **A peer's timer.** A chunk that was lost in the silence is sent again one timeout after the last SACK that acknowledged something new. If new DATA draws that SACK just before the timer expires, that is twice 120 ms. Lean peers end at 230 to 260 ms in most runs at any rate.
- **The reference peer** sets the worst wait of nearly every cut, with 300 to 480 ms. Its `tuned` associations resend up to 315 ms after our SACK, where their round trips explain about 130. Many do so in the same millisecond, so we take it that the process is behind. We did not trace it.
- **About 11,000 heartbeats** still leave in the first 240 ms. By reading, most test a path after a duplicate, or after the peer has turned to our other address.
- **The standby's loop** is 78% busy at 900,000 with the relays. It forks once for each batch, so it gets no faster as it falls behind.
