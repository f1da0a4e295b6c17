# Three hundred pairs lose a site

**The question.** [Earlier runs](bug-site-loss-on-full-hosts.md) on overloaded hosts restarted one pair and stalled 44 for over 1.5 s. Was that us or the hosts?
One machine cannot say: it carries 300 pairs only with five associations each, and its pairs share their cores with their mates.
So: on separate machines with cores to spare, do 300 pairs of 2,000 associations, on three members of etcd with passwords, roll from 8d79fdb8 without a dropped call,
lose the site that has all the primaries and etcd's leader with no wait over 1.5 s, and say "protected" within a minute of its return?

**The answer.** In the last run no association ended at the cut, nothing was lost, the roll dropped no call, and all were protected 13 s after the return. **But 16 pairs waited over 1.5 s, and no run has met that limit.**
Those stalls go with the time that the hosts took away. Three faults were ours, and are mended: a swamped etcd stayed so, in two ways, and a successor waited 2 s for a predecessor that had given way and died.

## The rig

`hitless-drill drill/site-loss.toml --plan DIR --upgrade-from OLD --set group.default.peer_failover_ms=1000`, with `busy_pairs = 4`, `stagger_s = 60` and the rolls at 5 and 25 s.
The site is cut off at 108 s, loses power 4 s later, and starts again at 128 s. etcd's leader is moved there before. The roll comes first, so that the new version meets the loss, and leaves the primaries on `a`.

| | machines of 8 cores |
| --- | --- |
| four pairs at the rated load | one for each gateway, and one for its peers and application |
| 296 pairs with 300 messages/s each way | six gateways to a machine, and the peers of five pairs |
| etcd 3.4, with TLS and a user for each pair | three of 4 cores |

The peers are `tuned`, so their heartbeats are most of the load: 8,000 packets a second for each pair. The network is a tunnel in user space, and moves no addresses. So there is no fence and no adoption, and the judge's complaint
of ICMP from a stopped gateway's host is the rig's. Each machine follows the manual's four steps by the clock; `hitless fleet roll` was not used.

## The first runs, on 44c6f1a5

| | 7 pairs | 300 pairs |
| --- | --- | --- |
| the host's theft from a machine, over the run: median, worst | 2 to 7% | 20%, 61% |
| messages | 7.0 million | 82 million |
| repeated or out of order | 0 | 0 |
| not delivered by the end | 0 | 200,414, in one pair |
| pairs that lost associations: while 8d79fdb8 was dialled, until the cut, after it | 0 | 17, 18, 1 |
| takeover, from the order to cut: median, worst | 0.76 s at worst | 1.09 s, 1.43 s; the order took 2.1 s to reach every machine |
| worst wait at the cut: median, nine in ten | 0.9 s at worst | 0.83 s, 2.06 s; 57 pairs were over 1.5 s |
| protected after the return | all, within 2 s | **none, after 80 s** |

**The hosts.** Every pair had a second in which one of its machines lost at least 30% of its time. Of the quiet pairs:

| worst second's theft | pairs | lost associations | over 1.5 s at the cut |
| --- | --- | --- | --- |
| 30 to 50% | 31 | 1 | 1 |
| 50 to 70% | 199 | 13 | 25 |
| more | 66 | 21 | 28 |

Pairs whose peers shared a machine mostly stalled together, though their gateways were on different ones. So this run does not show that the promise holds, nor that we break it.

**The pair that fell behind** was at the rated load. After the cut some of its associations waited 95 s, and had not caught up when the run ended. Its gateway used 0.7 of a core and did not call itself overloaded.
All five associations that the report names belong to one process of usrsctp. We take that process for the cause, but the records were not kept, so it is not proved.

## The return swamped etcd

The two surviving members were at 98% from the return to the end, with 24 elections, and the third never served. Each logged at least 100 abandoned TLS handshakes a second, which is the most that its log prints.
A read was given up after 2 s, and took its connection along. So once etcd was that slow, which 300 logins made it, every gateway opened a connection to every member every 2 s, and no answer found anybody waiting.
[The logins' test](logins.md) had no TLS, where a connection is nearly free.

**Decision.** A read waits half as long again as the member's latest request took, from 2 to 30 s. The caller is still told after 2 s. `TCP_USER_TIMEOUT` finds a machine that is gone as soon as before.

`HerdOverTls.DISABLED_HalfOfTheFleetAndAMemberComeBackAtOnce` has all of etcd on one core. These are single runs, with the clients kept off that core. The guide allows 100 gateways for it.

| seconds until all are answered | 200 gateways | 340, which fill the core at rest |
| --- | --- | --- |
| before | not in 70 | |
| with the patience | 21 | not in 70 |
| and the next member is asked only after twice the latest wait | | 61 |

The last was left out. One slow answer would then delay the question on which a takeover rests, and it helps only beyond three times the guide's size.

The patience first doubled the time until a restored cluster got a new login, since a stale token looks like slowness. A failure now counts as slowness only if the member has answered nothing meanwhile,
and a token is doubted at its first failure. The table is from before that.

## The second run, on 26448efd

It had five gateways to a machine and the peers of three pairs, on 234 machines, and the cut came at 96 s. The host took 13% from the median machine, and 61% from the worst. All 300 primaries were in the lost site.

| | |
| --- | --- |
| messages; lost, repeated or out of order | 79 million; none |
| the roll | no call dropped, and no step refused |
| takeover, from the order to cut: median, 99 in 100 | 1.28 s, 3.7 s; the order took 2.6 s to reach every machine |
| worst wait at the cut: median, nine in ten | 0.67 s, 1.30 s; **22 pairs were over 1.5 s** |
| associations that ended | **161, in 11 pairs** |
| protected after the return | all, in 29 to 42 s |

One pair at the rated load was up to 122 s behind from the roll on. Its peers' machine lost up to 91% of a second. Another waited 7.4 s after the cut, with 70%.

**The 11 pairs were our fault.** The site went dark unevenly, and their primaries lost the peers a moment before the link. So they gave way by a switchover, and then fell silent. Each successor took 2.0 to 2.3 s to drop its new standby, and served nobody meanwhile.
That is five times `suspect_after_ms`, the handicap of a node that no peer has answered. The peers can be asked only under the lease, which it had had as the standby, but a change of role forgot their answers.
They now stand for as long as the same silence lasts, and a standby that the record has named primary goes on asking: `Pair.PeersAnswerOutlastsASwitchoverFromAPrimaryThatFallsSilent`.

A twelfth pair had the same history, and only stalled. Of the 10 other pairs over 1.5 s at the cut, five shared one gateways' machine, which lost up to 66% of a second. Nobody has traced the rest.

## The third run

**The question.** Does that mend keep the calls of a site that goes dark unevenly? The run repeats the second, on 0e21953c.

**It did not get that far: etcd was swamped before the load began, and never recovered.** The rig turned passwords on only after the 600 gateways of 8d79fdb8 had started, so they all logged in at once, which is that version's known fault.
No pair could drain, and so no primary rolled. The cut then met pairs that said "unprotected", and nobody could take over. The four pairs that were judged lost all their associations; the others' reports were not made.

But from the site's return on, all 600 gateways were of 0e21953c, and **etcd stayed swamped for the remaining 80 s.** That was our fault. It had no leader for most of that time, and a member logged up to 100 abandoned handshakes a second.

## A herd that feeds itself

`tests/operations/herd_trial.py` shows it on one machine, with real gateways. The unit test's clients never swap, and hid it. There were three loops:

1. **A slow answer drew in the other members.** A read went to a second member after 0.1 s, and then to the third. So a slow etcd got five times its load at rest, which kept it slow with no login and no election.
   A member now counts as silent only after twice the quickest of the last four calls. So one slow answer delays no takeover, which was the reason to leave this out before. A call that times out moves on to the next member.
2. **Requests were still given up, with their connections.** A swap had 2 s, and any quick error reset a read's patience. The patience is gone: every request may wait 30 s, and TCP's keepalive finds a machine that has died with one in hand.
3. **Elections looked like a stale token.** A failure between two answers is common when the leader keeps changing. A token is now blamed only if its request goes on waiting while two later ones without it are answered. We read this one in the code, and did not count it.
   Our first form waited a second after one such answer, and then logged in by how quick that had been. That measure was stale, so 100 gateways made 240 logins at once.

Seconds until all are protected, with 100 pairs and all of etcd on one core, which is twice the guide's load, and `GOMAXPROCS=4`. Each is one run.

| | after the start | after passwords are turned on | after a site's return |
| --- | --- | --- | --- |
| 0e21953c | 30 | 35 | none in 50 |
| the second and third mends | 10 | 30 | none in 60 |
| all three, with that first form | 10 | 40, and 97 pairs in 25 | 25 |
| **all three** | 5 | 25 | 61 |
| and a read waits for a busy member of a slow cluster, where it passed on to the next (5388af6f; two runs) | 10, 5 | 45, 25 | 61, 50 |

The last gained nothing, and is gone. At that load etcd is 55% busy at rest, so little is left for a herd.
With 50 pairs 0e21953c needed 5, 15 and 15 s, and with 100 pairs on three cores 5, 10 and 17 s. With 80 pairs on one core it did not recover from the return, but its gateways were short of cores too.

## The fourth run

**The question** is that of the third, on d014094f. The gateways now start only after the passwords are on.

The host took 17% from the median machine, and 63% from the worst. etcd's second member lost 47% during the roll.

| | |
| --- | --- |
| messages; lost, repeated or out of order | 79 million; none |
| the roll | No call dropped. `drain` refused on 64 of the 600 machines, since etcd was briefly out of reach, and those stayed at 8d79fdb8. So 268 primaries were in the lost site. |
| takeover, from the order to cut: median, worst | 1.38 s, 1.88 s; the order took 2.1 s to reach every machine |
| worst wait at the cut: median, nine in ten, worst | 0.78 s, 1.33 s, 3.2 s; **16 pairs were over 1.5 s** |
| associations that ended at the cut or later | **none** |
| protected after the return | all, in 9 to 13 s |

**So the calls are kept, and the herd drains three times as fast. The 1.5 s are still missed.** The 14 quiet pairs among the 16 had their survivors on six machines. Each of those lost 47 to 68% of a second just after the cut, which puts them among the ten worst of 60; the median lost 25%.
So we put those stalls down to the hosts. The other two were at the rated load, and waited 2.0 and 2.4 s.

Two pairs lost 320 associations while 8d79fdb8 was dialled, before the load began. They shared both machines, which lost up to 66% of a second.
Twelve pairs waited over 1.5 s during the roll. For two of them, at the rated load, it was 18 and 20 s, and their peers' machines lost up to 79%.
In six pairs the judge saw DATA or SACKs from a machine that had just ceased to be the primary; in the second run it was 14. The capture stands at the peers, behind the tunnel's queue, and we take those for packets on their way. We did not trace them.
