# One way of probing, and one table of samples

**Decision.** One scheduler sends every probe of the peers, and both machines' outcomes go into one table by peer and address, which one walk judges.
A peer that takes only one address is told from a broken port by probing it from both addresses on one machine. The wrong answers are mended, but the code is hardly smaller.

## The problem

After [one verdict](one-verdict.md), small probes, full-size probes and stateless ones still had three lists of peers and two state machines.
Eight wrong answers were left, and the simulator's class `verdicts` passed only by leaving out five cases.

## What each change gained

| change | by itself |
| --- | --- |
| One list of peers, which holds the evidence | The prober's own acquaintances, the second map of subjects and the class for small probes went. Evidence is forgotten with its peer, so the rule that a held-down standby asks once more went too. |
| The primary probes from both addresses | A wall is found in about 0.6 s. A standby that was filtered from its start is blamed, where it was only untested. |
| The other machine probes from the dialled address | A sound pair behind a wall is protected, where it never was. |
| The mates probe each other's listeners | A narrow or filtered port shows within 2 s, with no association. It costs ten packets a second for each listener. |
| Loss in moving averages of up to 3.6 hours | The least rate that is a flaw fell from 2% to 0.1%, with 16 sums in place of 2,048 samples. One loss in 200 is found within ten minutes. |
| A peer that has no association and answers nobody does not count | Protection returns within 2 s of its end, and not 10 to 14 s. |
| A trial every 3.5 s | A mended standby is fit within 5 s, and not a minute. The price is that a missed peer can lose a packet at each, for as long as the fault lasts. In one cut of 60 s the 99th percentile rose from 400 to 675 ms, and the worst wait stayed at 1.1 s. |
| A command has the arbiter read, and an old route tried | `hitless status` was up to 1 s and 63 s behind. It is now right about the arbiter, and at most 3 s behind on a route. An idle pair asks the arbiter no more often. |
| A late disk counts for 4.85 s, and a stopped WAL only while it is stopped | 12 of 600 seeds had stayed unprotected for over 5 s after a disk was mended. |

## Walls

| option | |
| --- | --- |
| Excuse a peer that never answers one address | A standby with a closed firewall passes for sound. |
| The primary borrows the standby's address, and excuses the peer if it is ignored too | Nothing then tests the standby, which may lack a route to that peer. |
| The standby sends from the primary's address | A filter on the standby that drops one peer's packets passes for a wall. |
| Lend the standby the primary's address now and then | It is the only whole test. But it moves the live address of a sound pair for ever, which in a cloud takes seconds. Not built. |
| **The second to find the wall, and then the third** | The holder of the address passes each answer on over the peers' network, so a round tests the way out, the port and the size. |

A passed-on answer crosses both machines' ports. So it counts towards loss only if there is no other peer, or the holder's loss would look shared.

## What the simulator found

- **Seed 570 at 45e5af1d.** A trial of a held-down standby ended when it had lost three probes, and those to a peer that had just dropped its association counted. With a peer that stays dead, a mended standby could fail every trial.
  Only probes of peers that answer the mate count now, and a trial goes on for as long as it loses none.
- A peer that dials either address in turn seemed for a moment to take both, so its wall was looked for again and again. Only one association that works from both now ends a wall.
- A primary that was cut off from a peer before that dialled is only in doubt, and the doubt lapsed whenever the peer restarted: 4 of 1,000 `churn` seeds.
- A primary that may be walled off took the address of a standby that had lost sight of it, though it was itself cut off: 1 of 1,024 `cuts` seeds.
- Rounds for loss were spent on walled peers, where they do not count, so a mended port took over 5 s to clear: 1 of 6,000 seeds.
- A NAT's rejection of one probe ended the association if the answer to the next had overtaken it: 1 of 1,500 `walls` seeds, and an older bug.
- Three of the next 10,000 seeds failed. Three peers that restarted in turn ended a trial, so its losses must now come close together. Associations of 0.1 s were too short to show a wall, so the count now outlives them.
  The third is open: with one of two networks cut and no adoption, a crash stalled a peer for 3,008 ms.
- A machine that may not be blamed was probed too slowly to come into doubt amid churn. And a doubt lapsed if its peer restarted just in a trial: 1 of 3,000 `churn` seeds.
- An association's first probe can overtake our COOKIE ACK, and counted as loss. So a mended port cleared late in 3 of 8,000 seeds. The next 5,000 all passed.
- In a unit test, twenty short cuts added up to light loss, because the last probes of each look scattered. The long windows begin anew at each cut.

The class now has walls that pass one address, and demands its 5 s after every fault, with no help from an operator. It times a whole network's cut too.
Behind such a wall it leaves out a filter that drops only that peer's packets to the other machine. We had called that a limit, but lending the dialled address for one round a minute would show it, so it is an open bug.
Nor does it half break that peer's only way, which stalls it with no crash at all.

## What was not done

A watch of the arbiter would shorten the age of a cached answer, such as the metrics give. It needs a streaming client for etcd and a new message for the embedded arbiter, and was not built.

On a routed site each machine has both addresses in its kernel, so the two cannot send each other anything there. Answers then go over the link, and count only if another peer tests the port.

## The size

The files that measure and judge health, with the prober, had 3,013 lines at d15bcc54 and 3,422 before this. They have about 3,280 now, and the aim was about a third less.
**Our wrong guess**, again, was that the bulk lay in having three schemes. It lies in the cases that tests demand of each: a cut found in 0.1 s, heavy loss in 1 s without tripping a rate limit, churn, and a mate of d15bcc54.
The loan of the dialled address, the check of each network and the rule for shut windows have since added more, so the aim is further off.
