# Instruments that cost less than the gateway

**Decision.** High rates are offered by a lean peer of our own, with a few usrsctp peers beside it as witnesses. A second kind of network, `--cards`, makes each machine pay for the packets that it receives and not for
waking its peers. Processor time is reported on both networks, for `--baseline` too, so that a better rig is never counted as a faster gateway.

## The problem

A usrsctp peer spends 30 to 60 µs on a message, and the gateway about 10 at high rates. At 400,000 messages/s the peers were themselves 2 to 4 ms late, so a p99 said as much about them as about us.

Over a veth, the sender's core also does the bridge's work and the receiver's, and wakes the receiver. So the gateway was charged for its peers' input and not for its own.

## The lean peer

`hitless-lean-peer` is about a thousand lines of SCTP that share no code with the gateway. It reads the reference peer's schedules and writes the same record, so the load is open loop and the judge checks every message.

Being ours, it proves nothing about real stacks. `--lean N` therefore leaves N peers on usrsctp. They are the least busy, because usrsctp could not carry the hottest association of such a load. Six of the sixty
carry about 5% of `surge`. With them the generator was at most 2.4 ms late at the p99, at any rate up to 600,000/s.

## The cards

A veth with GRO on takes its frames from a ring. If its interrupts are deferred for good, a timer polls that ring, on the core where the first frame arrived. The drill sends each queue its first frame from the right core.

| tried | |
| --- | --- |
| RPS | The sender still pays for waking the receiver's core. |
| polling the link's cables too | GRO held the link's datagrams for 4 ms, until the kernel's next tick. |
| polling every 60 µs | The polls alone took 29% of the cores. In a virtual machine each costs several microseconds. |
| **only the peers' networks, every 125 µs** | Chosen. The gateway still pays for waking its mate and its application. |

| CPU a message, µs | plain | `--cards` |
| --- | --- | --- |
| the pair, at rated load | 22.9 · 21.7 · 22.5 | 19.2 · 18.2 · 18.9 |
| `--baseline`, at 40,000/s | 40.2 · 40.7 · 39.9 | 39.1 · 37.5 · 38.0 |

## What we guessed wrong

We expected the cards to raise the highest rate, since they take the peers' work off the gateway. They lower it: at 240,000/s over UDP the p99 is 13 to 25 ms with them, and 7 to 13 without. The limit is the one loop,
and one of the four queues is polled on whichever core the loop has. In two profiles on a busy machine, timer interrupts took 14% and 29% of the loop's samples. On the plain network the sending threads do that extra work,
and they have time to spare. So the cards are the fairer measure of processor time, but not of capacity until the loop has a core without a queue.

We also expected 14 to 15 µs a message with cards, from a prototype. We get 18 to 19, and have not traced the difference.

## What they found

The old rig had shown SCTP over IP with a p99 of 54 to 60 ms at 240,000/s. With lean peers on the plain network it was over 3 s. Now that sending is spread over three sockets it is 7 to 9 ms.

They also showed that the pair has lost capacity over UDP since `4f1461a`. [Performance](../docs/performance.md) has every run, and `tools/speed.py` repeats them.
