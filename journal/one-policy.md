# One policy for overload

**Decision.** `flow::Policy` alone decides who waits. Applications wait first, then output lingers, and only then do the peers get one allowance, of which each association has a part by its habit.
The shards only read that allowance, so it costs the loop nothing for a message. A backlog that is draining is never limited.

[A later entry](repeats-in-an-overload.md) corrects this one: the lean peer's congestion window grew too slowly, and equal shares take 3 s again.
[Another](sends-wait-for-sacks.md) puts a step before the others: sends wait for a SACK.

## The problem

Three classes each read the load in their own way: `LoadController`, `Throttle` and `BackPressure`. The throttle had three states and three stages, and a table that the loop updated for each SACK.
At 420,000 messages/s the busiest associations waited 2.5 s, and the others 77 ms. A power cut near the capacity had the same effect, with no lasting overload at all.

## The model

Drills differ by a fifth between equal runs. So most choices were made in `pair_overload`: two real nodes, the real library and the drill's lean peers on virtual time. A packet costs the primary 1.8 µs to read and 2.4 to send, and a message 2.5.
It is a rough tool. The commit "Record the model of overload and the regulators that it tried" has it, with both trials as patches. Unless said otherwise it had 7,000 associations with the traffic of `ten-pairs`, and a capacity of 260,000 messages/s without lingering and about 310,000 with it.
It has no threads, and its waits are exact. That hid the fault under [the requests' share](#the-requests-share).

These are the worst waits in ms, inbound and outbound. Each line includes those above it, but for those in brackets.

| | a power cut at 280,000/s | 330,000/s for 3 s |
| --- | --- | --- |
| the former controllers | 2,491 and 138 | 2,206 and 306 |
| windows by habit, under a proportional-integral regulator | 1,644 and 160 | 1,599 and 117 |
| (that, with requests held to their share whenever the peers are limited) | 1,376 and 194 | 1,151 and 301 |
| an allowance inverse to the wait, and requests that wait 100 ms before they get a share | 1,552 and 182 | 1,102 and 302 |
| lingering returns at once after a takeover | 1,100 and 183 | the same |
| lingering of up to 45 ms while requests wait, in place of 25 | 251 and 218 | 1,079 and 194 |
| requests yield from 4 ms, in place of 8 | 208 and 210 | 793 and 230 |
| (that, with a share for requests from the start) | 746 and 180 | 867 and 218 |
| sends that are owed, in place of the requests' wait; see below | 253 and 248 | 342 and 564 |
| yielding from 8 ms again, and lingering only beyond 10 ms of waiting, so that a hiccup of 35 ms costs 75 and not 108 | 266 and 216 | 782 and 398 |

## What we learnt

- **The throttle was not the main reason why the busiest waited.** Their congestion windows were. After one timeout such a window grows by a packet in each round trip, so with 40 ms of queue a busy association needs seconds to regain its rate.
  That is why removing the throttle had not helped. The cure is a short queue of packets, and the quickest way to one is to hold back requests, which wait in order.
- **Capacity depends on latency.** Lingering for 45 ms carries a fifth more. The former rule that lingering returns slowly after a takeover took that away just when it was needed.
  Lingering now follows the smoothed wait, so a short backlog hardly starts it. The cost is that a flood from an application delays every other send by 45 ms, and not 25.
- **The order of arrival is the fairest of all.** With no windows the 330,000/s had waits of 314 and 446 ms, but the queue reached 189 ms and peers repeated 14,000 chunks a second. So windows begin only when a long queue keeps growing, and later still after a takeover.
- **An integral term left the cores idle.** After a cut it overshot, and they were 15% idle for 300 ms. Later it needed 600 ms to bite. What is served is itself an integral, so the allowance is that rate times the target over the wait.
- **The target must be above what a round takes.** At 600,000/s on six cores the busiest never caught up, though the median wait was 15 ms. We infer that the wait stayed just under the target of 15 ms, so the allowance neither grew nor ended.
  The target is now 20 ms, and the allowance doubles in each 200 ms under it. That is shown only in a unit test. To end it outright after 200 ms let a queue of 506 ms in.
- **A habit is noisy.** An association of 75 messages a second misjudges its own by a tenth, and those now wait longest. An even share of 5% in place of 20% changed little.
- **Equality among peers takes longer.** A peer with 40 associations and one with two used to get the same within 3 s of a common start. Now that takes about 20 s. One that begins to flood later gets only what the others leave, and `FairQueue` still bounds each peer's work.

## The requests' share

The first rule gave requests their share once they had waited 100 ms. On the real host they seldom seemed to, since the application and the library's window keep most of that wait out of sight. At 1,000,000 offered, two cores carried 369,000 in and 131,000 out.
The policy now counts how many sends it owes for the peers' messages. The same run carried 269,000 and 213,000.

## A mate that catches up in a storm

`rejoin-in-a-storm` then failed 7 seeds of 24. One cause was a wrong guess of ours: packets that wait for the link made the node count as late, and requests got the share that is meant for full cores.
The other was older. `CatchUpPace` gave up when the mate's delay passed 1 s and still grew, which it must until the mate has got through the backlog from before the pacing. It now also asks whether the backlog has shrunk.

## In real time

`tools/overload.py N --cores 2 --associations 7000 --peers 24`, for 3 or 4 s, on a host that others shared. No association ended, and the standby stayed.

| offered, thousands a second | 470 | 500 | 950 | 1,000 | 2,300 |
| --- | --- | --- | --- | --- | --- |
| carried, in one run each | 465 | 462 | 574 | 482 | 508 |
| longest gap of an association, ms | 159 | 411 | 393 | 442 | 517 |

With 20,000 associations over IP on two cores, twice their capacity and a power cut, 195,000/s were carried and none ended.

These were taken before the last two changes of the thresholds. After them, one run of 1,000,000 with a rig that was 80% busy carried 443,000.

## The known stalls, measured anew

Seeds that failed, before the policy and with its first thresholds. Others' changes lie between the two as well.

| | before | after | |
| --- | --- | --- | --- |
| `slow-cores` | 12 of 60 | 10 of 60 | In the three that we traced, heartbeats and the node's own probes were a third to a half of the packets. The probes come faster while answers are late, and no allowance reaches them. |
| `chokes` | 5 of 50 | 3 of 50 | |
| `thin-link` | 7 of 16 | 4 of 16 | |
| `crowd`, `full-core`, `burst` | failing | all | They offer more than can be carried in 3 s. |
| `storms`, mid-upgrade | one pinned seed | none of 150 | The longest stall was 1,424 ms. |

## Considered, and not built

- **No SACK for a duplicate that has crossed its SACK.** In the model that would save at most 8% of the packets. But behind a queue of over a second, those SACKs are all that keeps a peer with carrier timers from giving up.
- **A standby that knows the habits.** The successor did well enough without them, since it does not limit at first.
- **One rule for `RequestWindow` too.** It has moved into `flow/`, unchanged. It slows no input, but bounds what waits ahead of a commit. `mailbox::Relief` is about workers' seats, and has nothing to do with load.

## What stands in the way

- **Very many associations on few cores.** Each may always have a chunk in flight, so a round takes as long as one packet each way of them all. Beyond 120 ms the peers repeat: in the model, with 20,000, a third of the packets were duplicates.
  Narrow windows then only lower the goodput. Cheaper packets are the remedy.
- **A flood delays the same peer's other associations,** by up to 550 ms in the model, since `FairQueue` has one queue for each peer.
- **The policy cannot see idle cores.** It takes a long round for a queue. If rounds alone take over 20 ms, it limits the peers for nothing. The host could report how long its threads have slept.
- **Requests yield to any 8 ms of unsent packets,** which near the capacity is often. So sends wait about three times as long as messages there.
