# Paths

**Decision.** A path is a pair of addresses, ours and the peer's, and one from the standby's address runs through the standby. Health belongs to the
path, but the retransmission timer and the congestion window still belong to the peer's address. A SACK goes back the way that its DATA came,
unless we have a reason to think that another way is better.

## The problem

Signaling sites have two networks with no route between them. At 4f1461a a machine had one address, and everything but answers left from the
primary's. With machine A on one network and B on the other, a peer that lost its first network sent DATA over the second for 77 s, got no
SACK, and lost its association, while the pair called itself protected. A primary that lost its way to only some peers did the same to them,
because any other peer's answer proved it healthy.

## What has a timer

We considered three shapes, and built the second.

1. **Everything for each pair:** timer, window and errors. It is the simplest to write. But a peer with one address would see our timeouts
   alternate between two fresh timers instead of doubling, and a full window just after a timeout. Both break RFC 9260 (6.3.3, 7.2.3) where anybody can see it.
2. **A `Destination` with the RFC's state, and a `Path` with only health.** The sender hardly changed.
3. **One table of health for each peer, shared by its associations.** A busy association would then warn the idle ones, and there would be fewer heartbeats.
   It could only shorten our own 300 ms, and the worst stall is the peer's 600 ms or more in every run below. We left it.

Several paths are probed at once, so a silent peer would be charged four errors a round, and lose its association in 2 s. A silence counts once.

Which pairs work is learnt by heartbeat, and recorded as a fact. Without the fact a successor would guess, and a wrong guess costs a timeout.
Subnets prune the pairs only within one machine. Pruning across both would take every path from a standby that is behind a router.

## Which way a SACK goes

After a switchover most peers write to the standby for good. We built two rules, and ran the rated load with every peer writing to the standby.

- **Always back the way it came** (7363acb).
- **The same, but directly** while a path of the primary's own has worked since the DATA began to come through the standby, and within the last timeout.
  The first condition matters. A peer turns to the standby 100 ms after a cut, when our own path still looks fresh.

| 15 s, three seeds | primary's CPU, s | standby's | inbound p50, ms | inbound p99, ms |
| --- | --- | --- | --- | --- |
| always back | 14.0, 13.8, 12.9 | 11.8, 11.0, 10.9 | 6.4, 4.0, 5.9 | 38, 15, 20 |
| directly when safe | 17.2, 17.8, 17.9 | 7.7, 7.6, 6.2 | 5.4, 3.2, 2.6 | 46, 17, 14 |

We expected the first rule to cost much more, and it does not. It moves work from the primary to the standby, and the sum is the same. The machine was
noisy: an earlier three runs of the second rule had a p99 of 3.4 to 4.6 ms. In two runs on another busy machine the p99 was 30 and 34 ms against 19 and 15, and the
p50 was 0.6 ms better for the first rule. So latency does not decide. We kept the second because it leaves the link to the log, and the link is what runs short first.
If the primary's CPU ever becomes the limit after a switchover, the first rule is ten lines less.

## How the judge knows a stale primary

The judge took DATA or a SACK at the standby's port for a stale primary's. Now that is normal. The link is encrypted, a socket's mark does not
leave its host, and after a switchover time cannot tell the old primary's last packet from the first that it forwards. So a forwarded packet names its
epoch in its hop limit. A stale primary's own packets never pass that code, and are judged exactly as before. A forwarded one must name an epoch in which the
record had the other machine as primary, and an association may still never go back to an earlier term.

## Shadowing

A shadowing standby relayed nothing, because the primary hears everything. A primary that has lost some peers does not. To relay all would double the primary's
input, and the primary cannot ask for what it does not know that it has missed. So the standby looks at each packet as it leaves its tail, and relays DATA
that the log has not brought. Once the primary answers through the standby, all of that peer's packets are relayed. With inbound traffic only, the worst stall was 45 ms.

## What went wrong

- **A stall of 0.9 to 1.2 s where we expected 0.3.** It appeared in two runs of `some-peers-unreachable`, and never in a capture. From usrsctp's behaviour we
  inferred that our one retransmitted packet held a duplicate, and that usrsctp sent the SACK for that to our other address, the dead one. Now a heartbeat follows the retransmission, and
  if its answer comes with no SACK before it, the window opens to four packets. The worst outbound stall has been 0.52 s in the five runs since.
- **The third choice was as blind as the second.** Heartbeats and the retransmission timed out in the same instant, so a dead path still had no errors. A path whose
  heartbeat has gone unanswered for a whole timeout now ranks lower.
- **A standby that could never prove itself.** With one network each, the standby reaches only the peer's second address, which is unconfirmed until a heartbeat has
  gone through the standby. The standby's self-test failed meanwhile, and the primary sent nothing through a standby that had failed. 70 of 4,000 seeds failed, nearly all from this. Heartbeats
  now go through it anyway, and the self-test may try one unconfirmed address.
- **Shutdowns that never ended.** There are no heartbeats after a SHUTDOWN, and each packet from the peer restarted our timer. So nothing ever moved our
  answer off a dead path. The simulator found it three times, once in 50,000 seeds. The timer of a SHUTDOWN ACK now runs on, and heartbeats resume while the peer repeats DATA.

## Results

The worst stall in ms, at f9fe16c on 8 cores, seeds 7101 to 7103. All passed, and nothing was lost. The Linux peers were 8, with 200 associations and 3,000 messages a second each way.

| workload | inbound | outbound |
| --- | --- | --- |
| `two-networks` | 846, 820, 852 | 536, 533, 570 |
| `two-networks`, Linux peers over IP | 841, 841, 841 | 493, 529, 525 |
| `one-network-each` | 1,133, 1,176, 1,125 | 113, 105, 116 |
| `some-peers-unreachable` | 763, 701, 799 | 519, 501, 505 |

The baseline cannot carry the rated load on that machine, and stalls for 25 to 30 s. So the usrsctp workloads are compared at a tenth of it. The baseline's outbound stall
is no fair mark: it has factory timers, and the drill mends its routes at the instant of a cut. The inbound stall is set by the same peers' timers in both.

| workload | pair, inbound | baseline, inbound | ratio | pair, outbound | baseline, outbound |
| --- | --- | --- | --- | --- | --- |
| `two-networks`, a tenth, two seeds | 682, 694 | 710, 692 | 0.96, 1.00 | 462, 495 | 7,268, 7,249 |
| `some-peers-unreachable`, a tenth, two seeds | 637, 676 | 644, 672 | 0.99, 1.01 | 432, 460 | 11, 228 |
| `one-network-each`, seed 7101 | 1,133 | 1,081 | 1.05 | 113 | 7,170 |
| `two-networks`, Linux peers, seed 7101 | 841 | 817 | 1.03 | 493 | 7,280 |
