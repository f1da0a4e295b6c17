# Small savings in the kernel's path

**Decision.** The fence's mark is set on each sending socket, a ring that the pool reads wakes nobody, and only one of our two nftables tables sees the packets that arrive.
Together they should save about 0.15 µs a message, which no drill can show. No larger saving was found that keeps the host's firewall in force.

## Sending

One thread of a Xeon sends 220 bytes over a veth to 100 neighbours, 40 at a call. Each figure is the median of 1,500 alternating rounds, and there were two such runs.

| ns a packet | | |
| --- | --- | --- |
| as it was, with our two tables | 1,256, 1,245 | |
| **the mark on the socket** | 1,179, 1,168 | Built (fccc6f9a). To set a mark also makes a connected socket forget its route, which the kernel checked after each packet. So senders need not be unconnected. |
| and Don't Fragment, which spares the IP id | 1,173, 1,158 | Not built. A chunk must be able to pass a path that has narrowed. |
| our own IP header, with both | 1,242, 1,203 | |
| as it was, with each packet to another peer than the last | 1,259, 1,253 | So the order gains nothing over IP. |
| as it was, with a shorter first rule | 1,228, 1,238 | Not built. UDP would then need a second. |
| as it was, with one table | 1,184, 1,181 | That would [open a gap](firewalls.md) at a reload or at a crash. |
| as it was, with no table | 1,098, 1,093 | |
| as it was, with a hop limit in each message | 1,327, 1,314 | The standby pays this for what it sends for the primary. |

Only the sockets of one send queue get a mark, from the thread that serves it. Those that threads share keep it in each message, and so does any packet whose mark is not its socket's.

**In the pair the same packet takes 2,800 ns,** and as much again for the veth. The three largest functions there allocate, clear and fill the buffer, and take 18%.
We take it that the buffer's lines come from the peer's core, which freed it, and have no counters to show that. Route and neighbour lookups take 10%, and our tables 9%. The profile shows no contended lock.

## Receiving

This is one profile of `ten=600,ip,cards` on that Xeon, where a packet takes 1,300 ns from the card to the ring. Neither change was timed by itself.

| | share before | change |
| --- | --- | --- |
| the rule that untracks invalid packets, in both tables | 14% | It is only in the table that the process holds, since nobody reads those packets afterwards. A match also ends the chain (86599c04). |
| `bpf_ringbuf_submit`, with the interrupt that the core sends itself | 5%, and the interrupt's own time | The kernel wakes a reader only if it has caught up. While the pool reads, it tells the kernel a position eight bytes short of the truth (8baad864). |

A flag for the kernel's program would have done the same, but needs a shared map, and has a race when the loop takes the ring back.

## What stands in the way

- **The rated load is not helped by much:** by the first table, 0.06 µs of its 20. The loop watches the ring there, and the standby sends no SACKs, since a write to the link in each round would cost about half of what they do (computed).
- **A survivor sends every packet itself,** so the highest rate through a power cut is bounded by its 0.57 packets a message, and by how many of them [an overload's delays](one-policy.md) spare.
