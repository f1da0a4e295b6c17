# Packet rings or ordinary sockets

**Replaced** by [rings behind the firewall](rings-behind-the-firewall.md).

**Decision.** The gateway uses ordinary sockets by default, with a set of its own for each send queue. With `packet_rings` it receives through a ring that it shares with the kernel, and sends whole frames.
Rings save 3 to 28% of the processor time, but they pass by the host's firewall and IPsec, and they did not reliably shorten the p99.

## The problem

Three threads shared one raw socket, which is locked while it sends, so SCTP directly over IP had a p99 of 54 to 60 ms at 240,000 messages/s. And a prototype had found packet sockets cheaper than UDP or raw IP.

## What was built

- **A socket for each sender** (492230e). Each send queue has its own, and any packet thread serves any queue. Both ways use this.
- **A receive ring** for each IPv4 address and transport. A filter takes the packets of established associations, and a rule of nftables keeps just those from the IP stack. Handshakes and fragments still come
  through the sockets, where a flood of INITs has its own queue.
- **Whole frames** for peers that are neighbours. Routed peers, IPv6 and packets that need fragmenting go through the sockets. Frames pass the fence, and `tests/kernel/packet_ring_test.cc` shows that for both ways.

## Measured

These are drills of 5 s at dad99a4, on a virtual machine of 32 cores with four for each gateway, with seeds 7532, 7351 and 7289. The two ways took turns, and no message was lost, repeated or reordered.
In the third round the host kept the machine's cores waiting seven to twelve times as long as in the others. `tools/speed.py steady=400,ip,cards,packet_rings=true` repeats a cell.

| load | network | transport | sockets: CPU, µs | rings: CPU, µs | sockets: p99, ms | rings: p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| rated | plain | UDP | 27.2 · 26.3 · 26.3 | 25.3 · 25.0 · 25.5 | 2.9 · 1.4 · 1.6 | 2.1 · 1.5 · 1.6 |
| | | IP | 26.6 · 25.9 · 26.5 | 24.5 · 24.2 · 25.1 | 1.7 · 1.6 · 1.8 | 1.5 · 1.6 · 1.8 |
| | `--cards` | UDP | 21.6 · 21.6 · 22.6 | 19.2 · 18.9 · 19.2 | 6.3 · 2.2 · 2.2 | 2.5 · 2.0 · 2.6 |
| | | IP | 21.5 · 20.5 · 22.0 | 18.4 · 19.1 · 19.7 | 7.4 · 2.1 · 3.5 | 1.9 · 2.2 · 5.2 |
| 400,000/s | plain | UDP | 7.4 · 7.5 · 7.5 | 6.7 · 6.9 · 6.9 | 11 · 26 · 44 | 45 · 22 · 64 |
| | | IP | 7.7 · 8.0 · 7.3 | 6.6 · 6.8 · 6.5 | 19 · 29 · 460 | 12 · 28 · 101 |
| | `--cards` | UDP | 7.7 · 7.6 · 7.1 | 6.5 · 6.4 · 5.1 | 28 · 43 · 159 | 71 · 27 · 1,518 |
| | | IP | 8.0 · 8.2 · 7.9 | 6.0 · 6.0 · 6.1 | 38 · 55 · 57 | 21 · 19 · 893 |

Rings gain most directly over IP at high rates, where sockets have nothing like UDP's batches. That is where we would turn them on.

## Why sockets are the default

An operator who protects signaling with IPsec, or filters it with the host's firewall, would lose both without a word. A tenth of the processor time does not pay for that. Rings also had the worst runs when the host was short of cores.

## What we guessed wrong, and what we left

- We expected rings to raise the highest rate. On the plain network the packet threads spend their time in the bridge and in the receiver's stack, whichever way they send. With `--cards` the loop is the limit.
- An interface's tap also sees the frames of the VLANs that it carries. The filter now refuses those.
- An interface that had been down left an error on the ring's socket, and the loop spun on it. A check with real faults found that.
- There is one ring for each address, and not one for each of the card's queues. The card's queues still run on their own cores, and share only the ring's lock. We did not build or measure more rings.

## At 20,000 associations

We meant to remove rings if they gained nothing there. Directly over IP at 300,000 messages a second, with one state thread, they carry no more: the loop is the limit.
But the packet threads took 112 to 134% of a core, against 137 to 167% with sockets (`tools/speed.py ten=300,ip,packet_rings=true`, three runs each). So they stay, and stay off by default.
