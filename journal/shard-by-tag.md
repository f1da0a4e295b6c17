# Packets find their shard by our tag

An association's shard follows from our verification tag, so the thread that reads a packet can mark it for its shard without any table. The loop passes whole batches on by reference.
A shard takes the packets that concern only their own association, and leaves the others to the loop, which gives them the same way as under a light load.

## The problem

With [shards by id](shards.md) the loop had to find each packet's TCB, price its chunks, charge its peer and push it to a shard. That took 0.25 of the 1.2 µs that the loop spent on a message outside the fork.
All of it was on lines that another core had just written.

## The design

| step | who | what it reads |
| --- | --- | --- |
| `SortedPackets::Read` | whoever reads the socket | It copies the packet, verifies the checksum, notes one byte of the tag, and whether the packet is plain DATA and SACKs. |
| `Node::OnPackets` | the loop | One line of the batch. It screens only the packets that are not plain, for the self-test and for shadowing. |
| `Shard::TakePackets` | each shard | One line of keys for each batch, and then its own packets. |
| `Ingress::ProcessLeft` | the loop, after the join | The packets that shards have left, in the order of their arrival: handshakes, closes, unknown tags, damage, and held-back peers. |

The key is the tag modulo 240, and a shard is a range of keys. So the reader need not know how many shards there are.
Sends name an id. `ShardDirectory` has one byte for each id, in 128 KiB, so the loop finds a send's shard without reading its TCB.

In `pair_speed` with 20,000 associations and four shards, the loop's time for packets fell from 272 ns a message to 7. The shards now do the lookup, so the sum is about the same.
Relayed and replayed packets, and those that have waited for room in the log, are still copied into a batch by the loop.

## Fair shares

The plan was a `FairQueue` in each shard. We did not build that, for two reasons.

- Budgets cannot be divided. Waste is judged by a peer's work against its messages. A shard that saw a twelfth of the work would pardon a peer that spreads its waste, and one that allowed a twelfth would condemn an honest peer with one busy association.
- Waiting packets must also wait for room in the log, which only the loop knows.

So there is still one queue, and it is off the path. A shard reads one flag of the peer's account, and adds the work to the sums that are joined anyway. It tells the loop of a peer only when 250 µs are unpaid,
so ten thousand small peers cost the loop no more than a few large ones. In one fork a peer gets one slice in each shard. A peer that is held back has all its packets left to the loop, where they wait as before.

The shards' work is charged at a discount of the number of threads, or the share of a quarter would be 57,000 packets a second on any machine. The loop's work and a waster's are charged in full.

The price is that a held-back peer is served by the loop alone, until its queue is empty. That is what it got before.
No peer was held back in drills with 100 peers at 500,000/s, or with 5 at 400,000/s. But the second overloaded the rig's one real peer, so it proves little.

## What went wrong

- **The takeover's sweep** asked whether an association had packets dealt, so as not to resume it as quiet. Nobody knows that any more. The sweep now deals the resumption too, and the shard does it after its packets. That also takes it off the loop.
- **Two lookups that were `const` wrote caches:** the recent tags, and the shortcuts of `IdMap`. Ids that share a shortcut no longer share a shard, so both are now pure reads.
