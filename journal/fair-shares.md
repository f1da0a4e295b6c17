# Sharing the gateway between peers that are not fair

**Decision.** Each packet is charged for the work that it caused, and a sender that has had its share waits in a queue of its own. A peer is known by the
tag in its packets and never by their source alone, and has one account for its memory, its counters and the operator's directives.
A peer may use all that is to spare, and is held to a fixed rate only while its work delays others or carries no messages.

## The problem

At 4f1461a one peer that acknowledged and reneged on 4,096 chunks, at 18 Mbit/s, stalled every other for 7 s. Forty-two associations that
withheld a TSN filled `receive_memory`. A peer could lock out another by naming its address. All packets came through one socket in one
order, and every limit was for an association or for the node. Nothing in the gateway knew what a peer was.

We first wrote the drill's [rogue](../drill/README.md#the-rogue), which does each of these things at 100 Mbit/s towards each machine, so the primary
gets 100 Mbit/s directly and as much again through the standby. Its messages go to the same application as everybody's.

## What we chose, and what we did not

**What a peer is.** An association belongs to the name that covers the address of its handshake, or else to that address. The other addresses
in an INIT are only the peer's word. The name and the limits are stored with the association, so the store can keep the accounts on every copy
without seeing the configuration. A reload changes them by a fact. We thought of keeping accounts by address and adding them up for a name,
but that is a sum for every chunk, over as many addresses as a network has.

**Counting work.** Counting packets or bytes does not help: the SACK that costs 50 µs has 32 bytes. Timing each packet would be exact, but the
core has no clock, and the simulator could no longer replay a seed. It would also miss what a packet costs later, in the application and in the
threads that send. So the engine adds up a [price list](../src/sctp/context/work.h).

**A slice of each turn, or a rate.** A fixed rate for each peer is simplest, but any default is either too low for a site with two busy peers or
too high to protect anyone. A slice of each turn wastes nothing. It was not enough, because the loop is not the only queue: one-byte messages
pile up in the application's mailbox, and answers pile up before the sending threads. So the rate applies too, but only while something is
behind. It is half as much again as the whole rated load, so a pair within its rating never meets it.

**Memory.** A fixed share would need to know how many peers there are. By default a peer may instead hold as much as it leaves free, as switches
share their buffers. That shrinks as others fill the node, so it only narrows windows. The ceiling at which chunks are refused stays at half
of the node's, because a peer that is pushed over a shrinking ceiling could never fill its holes, and so never free anything.

**Not built.** Dropping floods in the kernel, by a filter that the gateway updates. Reading and dropping 430,000 packets a second took under half
of the loop, so it was not needed at this rate.

## The numbers

Eight cores carried both gateways, 60 peers, the application and the rogue. The load was 10,000 messages/s each way on 2,000 associations, for 30 s,
with five handshakes a second. Each figure is the worst wait of another peer's message, in ms. "No shares" is the same build with every packet
processed at once. The faults are a power cut and then a cut of the peers' network, without adoption. About 690 ms of that column is the peers' own timeout.

| misdeed | no shares | no fault, seeds 13 and 14 | through faults, seeds 13 and 14 |
| --- | --- | --- | --- |
| `renege` | 36,159, and 736 associations lost | 47, 19 | 686, 695 |
| `gaps` | 85 | 17, 20 | 700, 679 |
| `crumbs` | 2,538 | 23, 31 | 702, 683 |
| `hoard` | not run | 19, 27 | 707, 700 |
| `ping` | 13,173, and 2 lost | 24, 24 | 700, 709 |
| `stray` | 96 | 37, 26 | 696, 702 |
| `forge` | not run | 29, 40 | 699, 825 |
| `init` | 7,931, 16 lost and a takeover | 44, 19 | 670, 691 |

Seed 14 ran on b162867. With shadowing, the worst wait through the same faults was 286 ms under `renege` and 235 ms under `crumbs`.

Honest traffic pays little. In `surge`, at five times the rated load through a power cut, 6,035 packets were deferred and none dropped.
The worst wait was 1,092 ms with shares and 1,021 ms without, in one run each.

## What failed on the way

- **A slice alone let junk have the whole loop.** With `renege` the others' median wait was 8 ms and the worst 107 ms, and the primary spun a core on
  nothing. We had priced the walk at 5 ns a chunk; it is now 12. And a peer whose work is out of all proportion to its messages now gets a twentieth of each second.
- **The standby had no shares for peers.** We had reasoned that only the primary can tell what a packet costs. But the standby answers heartbeats
  itself, and under `ping` it answered and relayed 217,000 a second. One message then waited 564 ms (seed 12). That seed gave 19 ms with shares on the standby and the
  smaller rate for waste, which we changed together.
- **A queue of old packets looked like a living network.** In the first run through faults, a primary that was cut off under `renege` took 846 ms to give way,
  and the worst wait was 3,020 ms. As far as we could see, it went on taking the rogue's queued packets for signs of life. The rule that replaced it
  goes by the answers to probes, and gives way in 100 to 250 ms. That run now has a worst wait of 702 ms.
- **Forgetting unconfirmed addresses altogether was too much.** A restarted peer may answer our SHUTDOWN ACK from an address that it named and never
  confirmed. We ignored the answer, and the peer could never reconnect; the simulator found it in one seed of 60,000. Such an address is now found together with
  the peer's tag, which a squatter cannot know.
- **The rogue could not reach its rate** with small packets, 68 to 90 Mbit/s, until it sent them in batches. The drill fails a run in which it falls short.

## The admin port

The HTTP library parses a `Range` header with a regular expression before any handler of ours runs, and gives each connection a thread until its request
is whole. More threads or shorter timeouts would only have raised the number of idle connections needed. So one thread now reads and writes for all callers
without waiting, and the library is shown whole requests, rebuilt from the two headers that we use.

## The echo examples

A commit is atomic, so one full send buffer refused everybody's echoes, and the examples waited. Aborting that peer is the simplest cure, and the C example does that.
The other two keep its echoes in memory. That would lose them silently in a crash, so the checkpoint lists such peers and a successor aborts them.
For this a refusal has to say whose buffer is full, which the library now does.
