# The peers' repeats in a deep overload

**Decision.** The queue of an overloaded primary stays in the kernel. What the standby relays is dropped while it keeps the primary from reading anything else for 100 ms.
We built a queue in the node that drops repeats and answers heartbeats first, and it was worse. Below about one core for 20,000 associations with short timers, associations can still end.

## Three complaints, of which two were the rig's

**The busiest associations never caught up.** One was 3 to 4.7 s late while a quarter of the cores idled. The lean peer let its congestion window grow only on a SACK that found it full, as RFC 9260 says, but filled it again only once a millisecond.
So of the SACKs of one round only the first counted. A real stack sends after each. In [the model](one-policy.md#the-model), the mended peer alone took the worst wait after a pause of 150 ms from 2,615 to 1,359 ms.
Our first mend made it send after each packet. It then bundled up to eight SACKs, which the gateway rightly calls malformed. So it now only counts its window as full if it would have filled it.
Since then `ten=700,cut` had worst waits of 925 and 580 ms. **The thresholds of the policy were chosen against the faulty peer,** and have not been chosen anew.

**Five large peers ended associations.** At 400,000/s on three cores we saw 1,577 end. All whose ends were logged belonged to the one usrsctp process, which was given 76,000 messages a second and can take about 25,000. It went on repeating after the load had ended, though each repeat was answered.
With five lean peers at 600,000/s none ends. That run showed a fault of ours too: once `FairQueue` had held a peer back, the loop took its packets and weighed them as one thread's work, so it stayed held back. Up to 261,000 packets a second were deferred.
With that mended, the longest gaps were 65 and 93 ms in place of 365 and 384, in one run each. The host disturbed the worse run more.

**With stolen cores, thousands ended.** That is ours, and the rest of this entry is about it.

## What happens

    tools/overload.py 250 --seconds 5 --cores 2 --associations 20000 --peers 48 --workers 2 --steal 45

That leaves 1.1 cores, which send about 80,000 packets a second. Once packets wait for 120 ms, the peers repeat themselves and probe their paths, with 150,000 to 190,000 packets a second that no window can slow.
Every other repeat goes to the standby. The primary always reads the link, so relays passed the rule that what has been made is sent before more is read. Their answers alone kept up the backlog of sending.
For four seconds the primary then read neither its own sockets nor the applications. It did not even know: its rate had fallen, so the loop took the reading back from the pool, and forgot the age of what waited.

| in single runs | carried in and out, thousands a second | longest gap in and out, ms | ended |
| --- | --- | --- | --- |
| before | 25 and 4 | 4,876 and 6,273 | 0 |
| reading ahead, which was switched off by that forgetting | 23 and 5 | 4,161 and 4,464 | 0 |
| reading ahead | 28 and 9 | 4,287 and 5,995 | 23 |
| **relays are dropped,** and the age is kept; two seeds | 52 and 4, 52 and 7 | 2,339 and 5,323, 2,501 and 5,376 | 0 |

We did not measure the two last changes apart. The first row is of an earlier commit, so others' savings lie between too.

With both changes, three cores with cards, 45% stolen and a power cut carried 199,000 of 300,000 a second. The longest gap was 1,067 ms, and none ended.
On one core with half of it stolen, 229 still ended, and the rig's own cores were full.

## Reading ahead, which lost

The commit "Try reading ahead and dropping the peers' repeats" has it. Once packets had waited 100 ms for 300 ms, the node read everything into its own queue. A repeat of a packet that still waited was dropped, every fifth drew a COOKIE ACK, and heartbeats were answered at once.
So no ring could overflow, and each association had its turn in every round. In the model, which has no cost for the link, the queue fell from 2.8 to 1.3 s. On the real host:

- **Signs of life cost as much as answers.** Heartbeats alone are 18,000 a second on each path. The engine's packets fell from 80,000 to about 35,000 a second, the queue grew to 4 s, and usrsctp gave up on the peer that was real.
- **A dropped repeat is not free.** It has been copied, checked, and perhaps encrypted twice on the link, and the queue's table misses the cache. And there are only five repeats a second for each association, so at a round of a second no filter gains more than five times.
- **The standby's acknowledgements wait behind its relays.** The link then seemed full, and the node took almost nothing.
- **A repeat grows to a whole packet,** so 20,000 of them filled the queue's 32 MiB.

On one core with half of it stolen, its first version ended 1,706 associations, and its second 153. On six cores with cards and a power cut it ended 2,090 against 1,926 with 70% stolen, and 0 against 3 with 55%.
The class `slow-cores` passed 60 seeds of 60 with it, but only because the simulator looks at the kernel's queue.

## Goodput

Two cores a gateway, 7,000 associations, 4 s each, on an idle EPYC, in one run each. No association ended. The build had the reading ahead, which needs waits of 100 ms that last.

| offered, thousands a second | 350 | 450 | 550 | 900 | 2,250 |
| --- | --- | --- | --- | --- | --- |
| carried | 349 | 441 | 454 | 461 | 448 |
| longest gap, ms | 244 | 517 | 498 | 537 | 533 |

The final build, on twelve cores of a shared machine, with `tools/speed.py overload=400 overload=600`:

| offered | 400 | 600 | 800 | 1,200 | 2,000 | 3,000 |
| --- | --- | --- | --- | --- | --- | --- |
| carried | 399 | 572 | 575 | 569 | 588 | 572 |
| longest gap, ms | 250 | 516 | 471 | 749 | 652 | 801 |

The known stalls of the simulator are as they were: `slow-cores` failed 11 seeds of 60 before these changes, and with the reading ahead `chokes` failed 4 of 50 and `thin-link` 3 of 16. All still fail in the final build.
`crowd`, `full-core` and `burst` offer more than can be carried in 3 s, which no policy mends.

## Equal shares

A habit that was formed under the limit only repeats the limit, so two peers that began to flood together took 20 s to get the same. After 2.5 s of a limit only the habits from before it now count, and they fade in 20 s.
The first 2.5 s are for a successor, which has no other habits. The unit test again demands equal shares after 3 s.

## Half a core, measured again

`tools/overload.py N --seconds 6 --cores 1 --peers 48 --workers 2`, at 0e21953c and 66e1f02e. Each entry is one run.

| associations | of one core | offered, thousands a second | ended | longest gap, s |
| --- | --- | --- | --- | --- |
| 2,000 | half | 200 | 0 | 1.4 |
| 7,000 | half | 200 | 0, 0 | 5.8, 6.2 |
| 20,000 | all | 300 | 0, 0 | 10.4, 5.2 |
| 20,000 | half | 100 | 140, 3, 137, 3, and over 160 in a run that we only sampled | 7.0 to 8.7 |
| 7,000, and `realtime_priority=0` | half | 200 | 0 | 8.4 |
| 20,000, and `realtime_priority=0` | half | 100 | 0, 0 | 6.8, 7.1 |

Six more runs met [a real-time loop on another core](huge-pages.md#beside-a-real-time-neighbour), and ended 0 to 995 associations, some on a whole core.

In real time the loop has only 37% of the core. It takes the thief for another gateway's loop, and keeps [the common rest](own-lateness.md#three-programs-on-one-core). The WAL's thread then ran for 2 to 9 ms a second and waited for 400.
We took that for the cause, and gave it real time too. That run was one of the six, so it proves nothing, but the thread needed no more time than before, and the goodput was no better.

We mended nothing. The peers send up to 190,000 packets a second, and usrsctp needs an answer in 0.7 s, which makes 28,000. By our estimate the system calls for those alone fill half a core. So the cure is the filter in the kernel, below. [A later trial](sends-wait-for-sacks.md#crowds-on-slow-cores) found it to be only part of one.

## What stands in the way

- **The floor.** Each of 20,000 associations needs an answer in 1.3 s, while the peers send ten packets for each such answer. With 70% of six cores stolen and cards, associations ended before the last change, and we have not run that since.
  A filter of repeats in the kernel's ring program, on both machines, would lower the floor without costing the loop or the link anything.
- **`--steal` is harsher than a busy host.** Above 50% the gateway sees the thief, calls itself starved, and leaves all work to the loop, which the thief outranks. A guest does not count stolen time so.
- **Sends starve at the floor,** at a tenth of the messages, since the peers' timers come first.
- **One thread sends for only 1 ms of a turn,** however long the backlog is. It reads for up to 3 ms.
- **The simulator has no cost of sending apart from the making,** so it cannot show any of this. Its syncs and rounds played no part.

## 3.1.0 beside 3.0.0

One run had ended 202 associations, against 5 and 0 before the work on the peak. So we ran a88c4fc7 and 11088ba9 in turn, under the same drill, on a machine that was busy with other work.

    tools/overload.py 100 --seconds 6 --cores 1 --peers 48 --workers 2 --associations 20000 --steal 50 --seed N

| seed | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 4 | 4 | median |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ended, with 3.0.0 | 11 | 0 | 73 | 3 | 20 | 466 | 138 | 471 | 411 | 73 |
| with 11088ba9 | 100 | 8 | 321 | 0 | 222 | 455 | 233 | 582 | 289 | 233 |
| carried inbound, thousands a second, with 3.0.0 | 13 | 10 | 16 | 11 | 4 | 11 | 14 | 10 | 6 | 11 |
| with 11088ba9 | 16 | 2 | 1 | 2 | 0 | 4 | 2 | 1 | 1 | 2 |

So 3.0.0 ends hundreds too, and one seed gave it 73 and 471. **But 11088ba9 ended more in six pairs of nine, and carried less inbound in eight.** We have not traced that. No message was wrong, and the standby stayed.

In both captures the peers sent about 130,000 packets of DATA a second, two thirds of them to the standby, and 40,000 heartbeats. The standby answered its 20,000. The primary's own address sent only 5,000 to 20,000 packets a second in all.

**Left to try.** The standby could give the signs of life for the repeats that it gets, and relay none that its copy already has. It was not built.
