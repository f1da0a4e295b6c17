# Ports that half work

**Decision.** Both nodes send every address of every peer a full-size heartbeat each second, and only what fails on one node and not on the other counts against it.
A primary that loses many packets, or the large ones, gives way, and as a standby it then ignores the peers so that they leave it.
A node that merely misses some peers keeps its role, but the pair says that it is unprotected.

## The problem

An outside check put one firewall rule on the primary. When it dropped frames above 1,300 bytes, messages waited for as long as the rule lasted. When it dropped half of all, they waited up to 4.7 s.
The pair said "protected" throughout. Its probes were small, and any one answer ended an inquiry. For the same reason a standby that had lost some peers, or one of two networks, passed its test.

## What to measure

| option | |
| --- | --- |
| Use the engine's path states | Each association tests its own paths every 30 s, with small heartbeats, and only on the primary. Not built |
| Compare the primary's retransmissions with the standby's | The standby carries nothing to compare with. Not built |
| Have the primary probe for both, through the link | One judge and no exchange, but a busy link would look like a bad port. Not built |
| Pad with a PAD chunk, as RFC 8899 does | It tests only the way out. Not built |
| **Pad the heartbeat's information, which the peer must echo** | It tests both ways, on both nodes, with no new chunk |

With 60 peers that is 120 packets a second for the pair, or 1.4 Mbit/s each way. It also keeps the standby's neighbour entries fresh for a takeover.

Each node tells its mate what fails, as a Bloom filter of 32 bytes. A false match can only hide a difference. A peer's failure reaches the two nodes at different times, so a verdict takes ten rounds
of 50 ms in which one does worse, and the node that does better probes briskly meanwhile. One probe that the mate happens to lose takes back three rounds, and not the verdict. It must retry that probe at once, or the verdict flaps, as a unit test showed.

Loss needs a count, because half of the probes still succeed. A lost probe begins a trial of 32, spread over the peers, and twelve answers in a row end it early.
So does a retransmission, once a second at most: without that, 2 of 45,000 simulated runs stalled for over 3 s, both with a single peer. Three things must not pass for loss:

- **A peer that is cut off.** A loss counts only if that address has answered a later probe.
- **An outage that ends during the trial.** Three more probes must be lost afterwards. We first asked only that the losses come in four runs, but the cut of one network in two looks like that.
- **A bad network that both share.** The mate must have had 16 answers, and lost one at most.

The end of a cut also passed for a fault of size, when a small probe happened to be the first through. Together these caused a needless verdict in 6 of 600 `single` seeds. A full-size probe must now fail between two small ones that are answered.

It takes most of the peers to convict a port of dropping large packets. In the first version one was enough, which would have let a single peer move the primary back and forth.

A trial that ended undecided after 32 probes used to begin again. Leaving out the losses that no answer has followed yet biases the count, so that happened often, and one run took 2.8 s to give way.
Now the trial goes on, to 128. Of the ports that lost half, 3.7% were reported later than 2 s before, in 3,000 seeds, and about 2.9% after, in 12,000. Most of the rest had not yet lost a probe.

Behind a lossy port every peer seems silent now and then. The trial then had nobody to ask and forgot its verdict, so 331 of 3,000 runs said "protected" again during the fault. It now goes on asking, and 38 do.

## What the new probes broke

**A cut-off primary gave way late.** Each peer that was found silent asked for a probe at once, and each such probe began the inquiry's round again. The simulator has four peers at most, and showed nothing.
With sixty, giving way took 0.35 to 0.9 s, and a run with the rogue waited 1,951 ms. **A wrong guess** was that busy turns kept suspending the inquiry; a trace showed none. It takes 0.21 to 0.23 s again, and that seed waits 721 ms.

**One peer could keep a broken primary in its role.** By ignoring the standby's probes it gave the standby a flaw, and a primary without its application gave way only to a flawless one.
With the rogue and a cut of the management network, messages waited for the whole cut, 4,077 ms. The same seed now waits 411 ms. With adoption the standby must also be lent its address for that.

We also suspected false verdicts on routed sites with one-way cuts. Two drills with each of the four such cuts, with and without adoption, showed none.

## A peer that gave up first

With the primary's MTU at 1,300 and 300 messages a second on one association, usrsctp aborted 0.4 s into the fault. Small packets kept arriving, and each drew a SACK that showed the hole. usrsctp resends for every third one, and allows 30 sends.

| option | |
| --- | --- |
| Give way sooner | The deadline shrinks with the peer's rate, to 30 round trips. No verdict is safe in that time. Not built |
| Hide the gap blocks | That is reneging, and the peer resends everything. Not built |
| **Space out the SACKs once the hole has outlived 30 of them and eight round trips** | The peer's sends last for 2 s, and a short timer fires first and tries the other address |

On one seed with six such faults, three associations ended before, and none after. The worst wait was 935 ms. The cost is that an association whose retransmission is lost too moves one congestion window in 40 ms until the hole is filled.

## Giving way was not enough

**A wrong guess:** that a standby which stops answering heartbeats would be left by the peers. With that, the outside check still saw a wait of 3,750 ms. We take it that small DATA got through and kept the path active at the peer,
while each large packet waited for a timeout. So the standby now ignores all that comes from a peer which has the primary's address to turn to.
With adoption it does not, since it then has its address only for a trial. Its verdict may be stale by then, and a stock peer once waited 3.1 s at such a trial, on a starved machine.

| worst wait, with 8 peers and messages of up to 70 KB | large frames dropped | half lost |
| --- | --- | --- |
| before | as long as the fault | up to 4,700 ms |
| the primary gives way; the standby answers no heartbeat | 3,750 ms | 1,702 ms |
| the standby ignores the peers | 1,542 ms | 707 ms |

Each figure is one run. Most of the first column is the wait for the next routine probe and the ten rounds.

## A rejoin wiped the verdict

In one `ports` run (seed 3112111557), a primary that dropped large packets gave way 1.3 s into the fault. Its successor dropped it as standby and admitted it again 43 ms later.
A node forgot its evidence whenever the pair parted, so the pair said "protected" while the ten rounds were run again, past the 2 s.
A node now keeps what it knows of each peer through a parting of less than a second, and publishes it in the turn in which the pair forms again. One answer still clears it.
To keep it for longer would let a primary give way for a fault that was mended long ago. The trial of loss is still forgotten, because it rests on the counts of a mate that may have been replaced.

## What it found

`hitless-sim --class ports` has these faults. One seed in a thousand of every class then never became protected again, always with one network for each machine. The engine had recorded that a path worked which cannot exist.
Its heartbeat was meant to leave by the standby, and had left from the primary's own address when the standby could not take it. An answer now proves the mate's path only if it arrives at the mate's address.
