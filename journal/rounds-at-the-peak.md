# The threads at the peak, and with stolen cores

**Decision.** A round still waits for its slowest core. The loop runs in real time as soon as neighbours hold it up, leaves relayed packets for the round's fork, and moves off the cores that a card interrupts.
The standby no longer does more for each packet the further it is behind. Ideal scheduling would gain a tenth with stolen cores, and most of the idle time had other causes.

## How it was measured

A temporary tracer recorded each task, each step of a job and each phase of the loop. A switch changed the rules every 0.2 to 1.5 s within one run of `ten-pairs`' traffic over IP, since runs differ by more than most changes gain.
Unless it says EPYC, a figure is from a Xeon that was shared with compilers and whose disk was shared, without whole-program optimisation. *Stolen* means 30% of each core of both machines, in spells of up to 4 ms. That leaves 420% of a core.

This is the primary at 18691029, in percent of a core, in one run. The workers' times include their waits for a core.

| | 600,000/s | 1,100,000/s | 600,000/s, stolen |
| --- | --- | --- | --- |
| p50 inbound and outbound, ms | 7, 13 | 25, 38 | 29, 64 |
| all threads ran | 433 | 545 | 355 |
| idle cores | 158 | 55 | 65 |
| the shards' tasks | 96 | 144 | 119 |
| sending packets | 193 | 244 | 244 |
| the streams, and reading packets | 74 | 108 | 105 |
| the loop's own work | 32 | 30 | 31 |
| the loop at the join | 4 | 9 | 14 |
| a fork lasts, µs | 440 | 731 | 1,414 |
| a commit lasts, ms | 4.7 | 14 | 19 |
| the engine is paused, % of the time | 0 | 29 | 46 |

We had guessed that a spell on one core stops all six. It stops the fork, but the other workers then send, for as long as they have packets.
They ran dry because [the engine's pause](cards.md#idle-cores-in-an-overload) is a control loop with the commit as its dead time. It looked at the backlog behind the gate, so each pause came back as a hole one commit later.
With cards the pair swung between six threads that only sent and one loop that all others waited for, and 1.2 to 1.6 cores idled. The pause now comes three times later (196eb6ca).

## Stolen cores

Each row is one spell of 1.5 s at 600,000/s, in one run. The loop was in real time in all but the last two.

| | the primary ran, of 420 | p50 in, out |
| --- | --- | --- |
| as it was | 328 | 36, 150 |
| the WAL's writer has a short slice | 340 | 37, 102 |
| an idle thread fetches a preempted one to its core | 335 | 33, 73 |
| both | 347 | 23, 38 |
| **every thread in real time,** which no spell holds up while a core is free | 365 | 30, 52 |
| the workers have long slices | 335 | 52, 234 |
| as it was, and the loop not in real time | 325 | 42, 116 |

So a scheduler that wastes nothing would give a ninth more. Repeated spells did not bear the third and fourth rows out.

| five spells of 0.4 s each, at 560,000/s | ran | the loop ran, and waited | a fork, µs | p50 in, out |
| --- | --- | --- | --- | --- |
| the loop not in real time | 317 | 55, 31 | 1,288 | 19, 27 |
| and fetching | 330 | 58, 34 | 1,171 | 19, 29 |
| **the loop in real time** | 327 | 91, 1 | 660 | 15, 24 |
| and fetching | 325 | 91, 1 | 636 | 16, 25 |

**The loop took real time only after one wait of 10 ms,** which short spells seldom add up to. It now also takes it when it has waited for 12% of 100 ms (b967ab5c). The kernel then moves it as soon as its core is taken, and a worker that it waits for inherits that.
On the EPYC, in an overload, a fork took 1,615 µs in place of 2,800, and the commit 14 ms in place of 19. It does nothing against a hypervisor, whose spells the guest cannot see.

Fetching (8baa6c93) gained 3% once more at 680,000/s, within the noise, and was removed. These were no better than the rules in force, in four or five spells of 0.4 s each:

| | 680,000/s, stolen: ran, p50 in | 1,050,000/s, cards: ran, p99 out |
| --- | --- | --- |
| as it is | 358, 42 | 499, 111 |
| the loop does no jobs that lag | 372, 56 | 474, 243 |
| the loop does jobs at the join | 373, 43 | 464, 509 |
| no fork to make room | | 505, 60 |
| and rounds of 2.5 or 3 ms | 363, 47 | 483, 57 |

The last two rows are in the product as ef3f5e0f and 6faa918f. At 600,000/s, rounds of 1.5, 2.5 and 4 ms took 400, 364 to 391 and 363% of a core, with an inbound p50 of 7.5, 8.8 and 11 ms.
A loop that sleeps at the join in place of spinning saved its rests, but that run had collapsed, and shows nothing more.

**A round that goes on without a stolen shard was not built.** A turn's facts are one batch, with each commit and its sends. The shard's thread also has the store in hand, which the loop goes on to change. By the first table the gain is the loop's 14% at the join.

## After a rejoin

Many peers then write to the standby, which relays their packets. This is where `ten-pairs` has the least reserve, and **the standby's loop is often the limit.** With cards at 900,000/s it never slept, while its workers idled for 70% of their time and the primary's loop for 14%.

| change | by itself, with cards |
| --- | --- |
| **Relayed packets wait for the round** (3a4f17ea). The turn that releases output had forked the shards for them alone. | At 650,000/s the primary made 614 forks a second in place of 987, and the standby 1,491 in place of 1,844. The primary ran for 384% in place of 392. On the EPYC at 600,000/s it was 470 and 462 forks for 795 and 703, and 0 and 1% less time. The waits did not change. |
| **The tail is sifted later while the log is late** (77a8f783). Once a relay took over 20 ms to come back as facts, the standby's loop copied every packet, and looked each up again, cold. | At 700,000/s, stolen, the node's turns took 13% of the standby's loop in place of 24. The waits were no shorter: the inbound p50 was 46 ms either way, and the p99 566 against 95, in four spells each. |

Two runs at 750,000/s and more had collapsed for good before those changes, with waits of 8 and 12 s. The next carried 900,000/s with or without the second change, and a later one fell 3 s behind at 850,000/s. The machine's other load differed, so none of that is proof.

## The cores that a card interrupts

With cards, four of the six cores have a receive queue, and the loop ran on those for two thirds of its time. [An earlier trial](cards.md#what-did-not-help) had bound it to such a core by mistake, and so did our first.

| both loops bound, at 780,000/s after a rejoin, eight spells each | the primary's loop has to spare | the standby's | p50, p99 inbound |
| --- | --- | --- | --- |
| to all six cores | 27% | 23% | 19, 41 |
| **to the two without a queue** | 35% | 31% | 17, 40 |
| to the four with one | 24% | 19% | 21, 92 |

A lasting binding would trap the loop if a higher priority took those cores. So `InterruptLoads` names the quietest core, a worker that is about to sleep there fetches the loop, and the loop may then run anywhere again (9ff0baf7).
Only a loop in real time stays where it is put, so no other is moved. In five spells of 0.8 s, each begun on a core with a queue, the primary's loop then spent 90% of its turns on the others in place of 25%, and the standby's 57% in place of 3%.
That run was overloaded at 780,000/s. It carried 780,000 with the move and 722,000 without, and the standby's loop slept for 10% of its time in place of 2%. The spells share one backlog, so the waits show nothing. It was not timed on the EPYC.

## What stands in the way

- **With cards, the two loops.** On the EPYC at 600,000/s after a rejoin, the primary's was 93% busy while one core of six idled, and a commit took 13 to 25 ms. At 700,000/s the outbound p99 was 215 and 906 ms.
- **The primary's loop has a flat profile.** At 1,050,000/s on the Xeon its forks take 42%, and its own work 37%: commits 8, the end of a turn 5, the fork's beginning and join 5, heartbeats and the verdict 6, the checks 2. In real time it also rests for 4 to 6%.
- **The standby's loop** forks 1,000 times a second: for each batch, for each round of relays, and to sift. Waking workers takes 6 to 12% of it, and the two copies of the link's bytes about 6.
- **Single commits took 10 to 50 ms** on the primary's loop in a collapse, in the mailbox's tree of deliveries that are set aside. That is longer than the lease. The tree has since been replaced (32b5172e), and we did not trace that again.
