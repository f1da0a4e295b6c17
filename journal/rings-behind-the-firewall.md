# Rings behind the firewall

**Decision.** A socket filter moves each of the peers' packets into a ring that the kernel shares with the gateway. The filter runs after the host's firewall and IPsec, so this is the default.
It replaces [`packet_rings`](packet-rings.md), which passed by both. Sending stays with ordinary sockets.

## The problem

Directly over IP the kernel took 4.2 µs to bring us a packet, on a Xeon with the drill's cards. That is more than all our own work for its message.

| % of six cores, at 250,000 messages/s | before | after |
| --- | --- | --- |
| raw sockets: a clone and a filter for each of five, and the queue | 3.8 | 2.4, with the copy into the ring |
| `recvmmsg` | 3.4 | none |
| the witness of [omitted checksums](bug-veth-without-checksums.md) | 1.1 | 1.3 |
| all receiving, with the streams | 10 | 7 |

These are single runs on a shared machine, and the second had more packets. `packet_rings` took 6% there, but in a run that carried only seven tenths of the load.

## What was built

- One program and three rings serve every socket of the process: 16 MiB for established associations, 4 for cookies, and 2 for lone heartbeats. INITs stay in the socket, whose 96 MiB are taken only in a storm.
- So SCTP over IP has one receiving socket for each address, which also takes the ICMP errors.
- The kernel wakes a reader only if it has caught up. Each entry has its time of arrival, which the old rings lacked.
- Without `CAP_BPF` the packets come through four sockets, as before.

The price is 22 MiB, and a wart: a filter that takes a packet has "dropped" it, so `Udp: InErrors` counts them all.

## What we guessed wrong

The program loaded as root, and was refused with the unit's capabilities. Without `CAP_PERFMON` the verifier wants the stack initialised before a helper writes to it. Linux 6.1 also refuses a write to part of a stored word,
and does not follow two bounds that the compiler has merged. The gateway would have used sockets, and said so only in its log. `packaging/debians_kernel` now loads the rings too.

## Sending

We looked for a cheaper way to send that keeps the firewall, and found none. This is one thread that sends 200 bytes to each of 100 neighbours over a veth, 40 at a call. Each cell is the median of three runs, which differed by up to a fifth.

| ns a packet | no nftables | our two tables |
| --- | --- | --- |
| raw IP, with the mark in each message, as we send | 2,241 | 2,919 |
| the mark on the socket | 2,301 | 2,802 |
| and the socket not connected | 2,322 | 2,497 |
| and Don't Fragment | 2,166 | 2,770 |
| our own IP header | 2,534 | 3,069 |
| UDP, as we send without GSO | 2,430 | 2,937 |
| UDP, a connected socket for each peer | 2,174 | 2,664 |
| whole frames, past the firewall | 1,577 | 1,589 |

Whole frames would save over a third. We removed them all the same, with `packet_rings` (last in 0d5d2681): a second way to send that drops an operator's firewall and IPsec could never be the default, and the target is for default settings.
Our own packets now leave our tables at the first rule. That took them from 1.8 to 1.5% of the cores, which is within the noise; the hook itself is the cost.

What is left is to send fewer packets. At 250,000 messages/s, 36% of ours were lone SACKs, and 12% were for heartbeats.
