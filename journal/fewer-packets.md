# Fewer packets

**Decision.** At the highest rates a routine SACK waits up to 55 ms for company, which is what it could already wait in overload. After a takeover, the heartbeats that announce the adopted address wait for the backlog.
Each packet still passes the host's firewall by itself, since nothing that we found makes that much cheaper.

## What the packets are

The capture of `ten=400,ip,cut` at 44c6f1a5, in thousands a second.

| | DATA | DATA and SACK | lone SACK | HEARTBEAT | its answer |
| --- | --- | --- | --- | --- | --- |
| steady, ours | 104 | 52 | 77 | | 14 |
| steady, the peers' | 136 | 58 | 51 | 30 | 1 |
| 100 to 300 ms after the cut, ours | 114 | 38 | 179 | 105 | 3 |
| the same, the peers' | 182 | 40 | 47 | 3 | 103 |

Three fifths of ours carry DATA, and only making messages wait would spare those. So the lone SACKs are all that is left to save in the steady state.

## The limit

Over IP at 600,000 messages a second, on an otherwise idle EPYC. A percent of the primary's six cores is 0.1 µs a message.

| | packets a message | µs a packet | µs a message | limit, and how it was counted |
| --- | --- | --- | --- | --- |
| sending | 0.50 | 4.7 | 2.4 | 1.1: the 0.39 packets that hold DATA or answer a heartbeat, at the 2.9 µs of [a loop that does nothing else](rings-behind-the-firewall.md#sending) |
| receiving, with cards | 0.63 | 1.9 | 1.2 | the same: the peers decide how many, and we see no part that could go |
| the veth's share, which the plain rig charges in place of that | 0.50 | 4.0 | 2.0 | |
| our own code around the system calls | | | 0.15 | |

Over UDP sending takes 1.5 µs a message, thanks to GSO. The kernel's profile is flat: no function has over 1% of the cores, and a packet costs 1.6 times what it does in that loop. We take that for cold caches, and have no counters to show it.

## When a SACK goes alone

If an association has λ messages a second each way and a SACK waits for D, then λ·e^(−λD) / (2 − e^(−λD)) SACKs go alone. Over half of `ten-pairs`' messages belong to associations with 4 to 38 a second.

| a routine SACK waits | lone ones at 600,000/s, thousands a second | |
| --- | --- | --- |
| 25 ms, as it did | 85, 97, 92 over IP; 92, 94 over UDP | |
| **55 ms** | 77, 82, 74; 77, 72 | `pair_speed` counts 0.51 packets a message, against 0.56. |
| 80 ms | about 50, computed | A peer with carrier timers resends after 120 ms and a tuned one after 100. That leaves no room for a commit and a hiccup. |
| 200 ms, as RFC 9260 allows | about 15, computed | Those peers would resend every quiet message. |

Those are alternating runs of `ten=600,cut`, with dd1b8ebe first. The peers resent no more with the longer wait: 301 to 303 thousand chunks a second, against 302 to 307.
**The processor time did not change beyond its spread:** 8.8, 9.0 and 8.5 µs against 8.9, 8.8 and 8.6 over IP, and 8.2 and 8.3 against 8.2 and 7.6 over UDP.
At that load the policy spends what is saved on lingering less, and the median wait was 38, 36 and 26 ms against 40, 48 and 25. We had expected 0.3 µs.

A SACK used to linger after its own wait. With 55 ms first, a sudden overload would have made that 100. So a SACK that is due now goes ahead of what lingers, and the policy takes off what the packets have waited already.

**A SACK that waits for the answer.** Real signalling is mostly requests and answers, and at any load a quiet association sent a lone SACK, and the answer a commit later.
Now its SACK waits up to 10 ms if six of its last seven packets were answered within that time. A request then costs one packet in place of two. Only a unit test shows that, since the workloads' two directions are independent.

## The heartbeats of a takeover

Over IP each of the 20,000 associations announced the adopted address at its first flush, so that [a firewall on the gateway](nats-and-firewalls.md) would let its DATA in.
In the 300 ms after the cut those were 19,000, 19,000 and 24,000 packets, and as many answers. Now they are 9,000, 10,000 and 8,000.

| option | |
| --- | --- |
| **Where DATA has come in, the heartbeat takes its turn, as over UDP.** | Chosen. It is proof for that association alone. |
| **The others wait while the node is behind, for 200 ms at most.** | Chosen, and not measured apart. Behind such a firewall little comes in, so the node is less behind. 200 ms is before a tuned peer's second timeout. |
| One association's DATA speaks for all. | The tracking may still know the older associations, and not the newer. |
| Ask the host whether it tracks connections. | It would spare the rest, but only on hosts without a firewall. |
| Put the heartbeat in the packet of the first SACK. | By our reading, Linux's tracking calls a new flow invalid if it has any other chunk. |

## What a packet costs the kernel

One thread sends 200 bytes over a veth on a Xeon. Each figure is the median of 400 alternating rounds.

| ns a packet | |
| --- | --- |
| as we send, with our two nftables tables | 2,527 |
| with those tables empty | 2,241 |
| with no table | 2,152 |
| the mark on the socket, and not in each message | 90 less |
| Don't Fragment as well | 55 less again |
| four packets in a row to each peer | 15 less |
| the socket bound to its interface | 15 more |

| idea | verdict |
| --- | --- |
| The fence passes a packet by its mark and socket, without reading it. | Built. It spares four helper calls. The whole fence was 0.5 to 0.8% of the cores, so the gain is below what a drill can show. |
| One witness of checksums, which sees a packet before the IP stack | Built. There was one for each address, and on a new kernel it came after the stack, which cost a clone of each packet. Not timed by itself. |
| Packets over IP are not sorted for GSO, and the others are sorted as integers. | Built. Over UDP the sort fell from 1.6% of the cores to 0.4. |
| SCTP's GSO through a packet socket | A virtio header has no such type, and a packet socket passes by the firewall. The kernel's own needs its sctp module and one association. |
| One large packet through the firewall, cut up by the fence or by UDP's GSO | The firewall, its connection tracking and IPsec would see one association's ports in place of forty. |
| Whole frames while the host has no rules and no IPsec | It would save about 0.8 µs a message, but only where nobody runs it, and a new rule would be in force only once we had noticed it. |
| Our own IP header, which spares a needless sum over the bytes (12% of sending) | By our reading Linux then makes a new route for each packet to a neighbour. That would explain why it was slower. |
| A cached route and neighbour for each peer | The lookups are 6% of sending. A connected raw socket does not keep its route. |
| One table in place of two; the mark on the socket | 0.1 and 0.05 µs a message. The first would [open a gap at a firewall's reload](firewalls.md). The second needs a rule for the sockets that threads share. |
| `UDP_GRO` | Not tried. It joins only packets of one size that follow each other from one peer, and a peer has one every 250 µs here, in many sizes. |
| No COOKIE ACK for an idle peer's heartbeat, unless it is usrsctp | That chunk also rescues a peer that is stranded in its handshake. It is 1,000 packets a second at the peak. |

## The rig

`speed.py` now says for each trial how many cores worked, how full the rig's fullest thread was, whether the switch or a peer's socket lost packets, and how busy the shared disk was.

| offered, thousands a second | the rig's 20 cores | its fullest thread | packets lost | the disk | the generators' p99 |
| --- | --- | --- | --- | --- | --- |
| 600, ten runs | 9.9 to 11.7 | 48 to 52% | none | 475 to 555 MB/s, 35 to 44% busy | 1.1 to 1.3 ms |
| 900, of which the pair carried less | 10.9 | 46% | none | 506 MB/s, 38% | 1.5 ms |

So at 600,000 it is half loaded, and by extension it would bear about 1,100,000. No gateway has been fast enough to show that.

**We left the switch as it is.** A BPF program that hands frames straight to a lean peer would save about two fifths of the veth's share, or 8% of the gateway's cores.
But a pair does worse with cards than on the plain rig already, so that would only move the figures further from a real machine's.

## The highest rates

This is d9cf6586 on the idle EPYC, with six cores a machine. Each figure is one run, and none had a wrong message or an ended association. The rig was at none of its limits: at most 12.4 of its 20 cores, and 60% of a thread.

| offered, thousands a second | worst wait through a cut and the rejoin, ms: UDP | IP |
| --- | --- | --- |
| 600 | | 567; and 1,674 on a host that stole 1 to 4% |
| 650 | | 765 |
| 700 | 686; and 1,400 on a host that stole 1 to 2% | not carried, on a host that stole 2 to 9% |
| 800 | not carried | |
| 500, with cards | | 1,094 |
| 600, with cards | 2,930 | 4,716 |

So 700,000 are carried over UDP and 650,000 over IP, but **none of these runs kept the 500 ms.** Offered 900,000 over UDP or 800,000 over IP with no fault, the pair carried about 740,000 in both cases, seconds late.

## What stands in the way

- **Cards.** A machine that receives on its own cores does much worse than the plain rig shows, and that is the case of a real one. In one such run a quarter of the cores idled while the pair fell behind.
  We suspected that the receiving takes a fifth of the loop's core. It takes a ninth, and [the rig's timers take the fifth](cards.md).
- **Lone SACKs** now [leave from the standby](standby-sends-sacks.md), and [the small savings](cheaper-packets.md) are built.
- **The kernel's price for a packet over IP** is 1.6 times that of a bare loop, and only passing by the firewall would lower it by much.
- **A takeover's lone SACKs** were still 125,000 a second in its first 300 ms at 436f68b6, which is half of what the successor sent.
- **The host's own wait for company** (`Pace::wait_for_company`, about 70 lines) may have become needless, now that input gathers and a SACK waits for its answer. Compare `rated` and `rated,cards` without it.
