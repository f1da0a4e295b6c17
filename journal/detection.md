# Late, slow or gone

**Decision.** A mate counts as gone after 20 ms of silence. Two backup threads repeat the heartbeat while the main loop is late, and are
believed for 250 ms. On a network that has been seen to stall, the 20 ms grow by themselves up to the same limit.

A node now also [calls witnesses](half-dead.md) before it acts, and [a dead process is not waited for](death-watch.md).

**The problem.** The first detector had one number: 32 ms without a heartbeat from the mate's loop. That was most of a
takeover, so it was too long. It was also too short, in three ways:

- With every core busy, one half-hour run in three had two false takeovers, from stalls of 64 to 101 ms.
- While gigabytes drained, [the loop waited for the allocator](held-state.md) and was taken over.
- Separate machines passed only with the limit raised to 250 ms.

A wrong suspicion is hitless in itself, but leaves the pair unprotected until the loser has caught up: 20 to 100 ms at
rated load, half a minute with full windows. A real failure inside that time ends the associations, and once did.

## What the silences really were

A probe slept on each core at the highest real-time priority, and another sent a stamped datagram every 4 ms between
machines. All figures here are from virtual machines of 8 cores, whose processors are not all alike.

| seen | how long | what still runs |
| --- | --- | --- |
| one core is taken away, with its timers | 10 to 18 ms a few times an hour; 100 ms about once an hour | the other cores |
| the host rations the whole machine, at multiples of 100 ms | 12 to 17 ms, in bursts, while every core spins | nothing |
| the network holds datagrams up, and loses none | over 12 ms every few seconds or minutes, by path; up to 70 now and then; once 561 and 415 | both machines |

We had taken the 100 ms stalls for pauses of the machine, "a pause like any other". They are not: seven cores ran on. No
one limit suits all three kinds, but each leaves its own evidence.

## A late loop: backup heartbeat threads

Two threads, each bound to a core, repeat the loop's last heartbeat once it is two intervals old (`host/backup_heartbeats.h`). The
mate believes repeats for `max_timeout_ms`, 250, and then takes the loop for hung. So heartbeats still prove that the data
path runs, within that bound. Power loss, a kill and a pause silence the backup heartbeat threads too, and are found at the short limit.

**Why a repeat, and not a message of its own.** Signing one would take OpenSSL and so the allocator, which is one of the
things that hold the loop up. A repeat is a copy and a system call. It cannot renew a lease, as it echoes nothing new, so
the fence closes on a late loop just as before. An older mate drops it as a duplicate. Whoever replays one gains 250 ms.

The loop's thread of either node was stopped by a debugger for 40 to 140 ms, twenty times, at rated load:

| | takeovers | worst stall, ms |
| --- | --- | --- |
| before (42f56a4) | 12 | 413 |
| with backup heartbeat threads | 0 | 160 |

Each backup heartbeat thread wakes about 235 times a second and uses 0.4 to 0.55% of a core. The cost falls with the rate of heartbeats,
and a process that is confined to one core has only one. The simulator holds loops up too: with the bound taken out, 2
seeds of 1,000 break the 3 s promise. The SPIN model needed no change, since any of its timeouts may already fire at any time.

## A network or host that stalls: an adaptive timeout

The limit grows after silences that were no failure, up to the same 250 ms, and fades in at most ten minutes
(`pair/adaptive_timeout.h`). Each node tells the other, so a restart forgets nothing. `hitless status` shows the present limit.

**Not every survived silence may count.** That was the first idea, but a pause of 120 ms would then make the next real
takeover slower than the 100 ms that we promise. So there are two rules:

- **Delay** is proved by the sender's stamps, and is never seen on a sound network. It earns eight times its length, because
  the tail is long and the short stalls come first. It also lengthens the waits before a slow standby is dropped and before
  a primary that hears no peers gives way.
- **A near miss** of any cause, up to twice the configured limit, makes the limit twice that silence: 80 ms at most. We had
  left this out as needless, until the probe showed the rationing above, 3 ms short of a takeover.

A closed link connection cancels the timeout's growth, since the network has just delivered it: a crashed process is found at
the short limit anywhere. We did not make it end the wait altogether. The lease must be waited out anyway, so that would
save only the swap, and a reset connection would become a takeover.

**What it cannot do** is foresee the first long stall, or outlast one of more than 250 ms. On a network like this one an
operator who would rather not have the first should still raise `suspect_after_ms`.

## 20 ms

With late loops vouched for, the limit need only cover the lease's round trip. Thirty power cuts for each row, at rated
load with shadowing, on three machines; least, median and most:

| `suspect_after_ms` | takeover, ms | worst stall, ms |
| --- | --- | --- |
| 32 | 39, 43, 56 | 52, 62, 149 |
| 24 | 32, 37, 53 | 49, 62, 113 |
| 20 | 27, 31, 58 | 41, 56, 97 |
| 20, replaying 256 packets a turn and not 1,024 (kept) | 25, 30.5, 45 | 40, 57, 80 |

We feared that a lease of 20 ms would lapse under load, and had a longer one designed, to be waited out behind a closed
fence. It did not lapse once in nine runs at 2.5 and 3.7 times the rated load, some of them overloaded, so that was not
built. With every core busy it lapsed 4 to 89 times in half an hour, and that [was not harmless](fence.md). Lower than 20 is within the rationing's reach. During an upgrade the longer of the two nodes' limits holds.

**The rest of a takeover** is 8 to 12 ms. We had blamed the swap and the WAL's first sync, but each takes only about 2 ms.
A trace showed three turns of replay, of up to 4 ms each, with the first commit waiting for the end of the third. Shorter turns
gained less than we expected, because the work is the same. What is left is restating 2,000 associations to the WAL.

| three seeds each, ms | takeover at da5e44e | at a9d3ed7 | worst stall of each run at da5e44e | at a9d3ed7 |
| --- | --- | --- | --- | --- |
| `card-failure` | 31 to 39 | 26 to 31 | 730, 741, 723 | 696, 717, 664 |
| `process-crash` | 31 to 33 | 24 to 25 | 765, 729, 756 | 706, 706, 709 |
| `stale-primary` | 23 to 34 | 23 to 34 | 729, 729, 741 | 715, 720, 709 |
| `shadowing` | 27 to 32 | 28 to 34 | 49, 51, 58 | 53, 91, 68 |

So a takeover is about at its aim of 30 ms, but not always under it, and shadowing mostly misses its 50 ms on 8 cores.

## Half an hour with every core busy

`drill/busy.toml` at rated load with default settings, everything on one machine, and a busy loop for each core. Every run
carried 108 million messages, with none lost and no restart.

| commit | runs | false takeovers | needless drops of the standby | the loop's longest stall, ms | worst wait of a message, ms |
| --- | --- | --- | --- | --- | --- |
| one limit: 2c6cefe, 364e90b | 3 | **2**, 0, 0 | 0, 1, 1 | up to 101 | 319, 487, 155 |
| one limit: 42f56a4 | 3 | 0 | 0 | 26, 22, 19 | 481, 90, 45 |
| da5e44e, without near misses | 4 | 0 | 0 | 16, 15, 17, 17 | 34, 37, 585, 451 |
| ba770c1 | 1 | 0 | 0 | **94**, twice | 620 |
| a9d3ed7 | 5 | 0 | 0 | **105**, 29, **97**, 20, **98** | 740, 729, 647, 750, 711 |
| 87ee4f6 | 3 | 0 | 0 | not read | 697, 647, 1,212 |

The old code passed too this time, because no core was taken away for long in its three runs. The runs that count are
the four in bold: a core was gone for 100 ms, the primary's loop stalled as long, and nothing followed. We did not
trace the waits of half a second and more, which came with old code and new. At a9d3ed7 the loop takes real-time priority
later, which may be why it stalled for 10 ms hundreds of times, not five to nine, and why the p99 was 11 to 29 ms, not 5 to 12.

## Separate machines

Five machines, MTU 1500, rated load, default settings (bed1536). Both of the pair's networks share one tunnel. A power loss
begins 0.2 to 0.3 s after the machine is cut off, [as before](soak-and-fleet.md#separate-machines). Takeovers are timed from
the order to strike, which takes up to 0.3 s to carry out.

| run | verdict | needless changes | |
| --- | --- | --- | --- |
| the primary loses power, is paused, is partitioned, loses power | passed | none | takeovers in 88, 83, 148 and 240 ms; worst stall 805 ms |
| the same, another seed | passed | none | 90, 99, 103 and 120 ms; worst stall 769 ms |
| the standby loses power, then the lone primary for 5 s | **failed** on one wait | one drop of the standby, for 36 ms | It resumed from its WAL, and nothing was lost. The wait was the outage itself, 4,990 ms, and our workload had left the limit at 3 s |
| eight minutes without a fault, on three machines (4a8b795) | passed | none | the limit had risen to 234 ms; the longest silence was 65 ms |

The one drop came 22 s after that pair had first started. The old detector dropped its standby twice in three minutes of the last kind of run.

**The failed run's workload was wrong.** The 3 s promise is for the failure of one machine. With both off for 5 s no gateway
can keep it, which is why `workloads/last-machine.toml` has always allowed 30 s. The run stays failed and was not judged again.
It was also too easy: the application kept up, so the WAL held next to nothing that it had not already been given.

### Again, at 87ee4f6

Five other machines of 8 cores, MTU 1500, rated load, default settings, fresh seeds. The first kind of run has the same limits as
above: 1 s of stall, no restart, four takeovers, redundant in 3 s. The second is `workloads/last-machine.toml` itself, with its faults
struck by hand, `stop-reading` included. The power now goes with no cut before it, so the WAL has no quiet moment in which
to sync. To keep the dead machine silent, a rule drops its unreachables, resets and FINs until its gateway listens again.

| run | seed | verdict | needless changes | |
| --- | --- | --- | --- | --- |
| the primary loses power, is paused, is partitioned, loses power | 969876 | **failed** | one drop of the standby | The first two faults were hitless. The partition found no standby: 1,999 associations restarted, worst stall 5,057 ms. Nothing was lost |
| the same | 427595 | passed | none | all 4.8 million messages delivered; worst stall 804 ms; redundant again within 0.9 s |
| `last-machine` | 853018 | passed | none | worst stall 12.5 s |
| the same | 888801 | passed | none | worst stall 11.6 s |
| the same, to try the procedure, on an earlier build (fd91271) | 555001 | passed | none | worst stall 6.6 s |

In each `last-machine` the primary resumed from its WAL, all 2,000 restarts were reported, and nothing confirmed was lost.
Takeovers came 282 to 788 ms after the noted times, which says little: a fault bit 0.2 s later at the soonest, a power loss 0.6 s.

**Nothing was wrong with the test that failed here.** From the capture, the arbiter's record and the logs:

| s | |
| --- | --- |
| 45.86 | the primary's output falls to a tenth, before any fault is ordered. Neither node logs a late loop |
| 46.08 | it drops the standby as "too slow to acknowledge the log", and is soon back at full rate |
| 46.09 | the standby begins to catch up. After such a drop it must keep up for 0.5 s before it counts again |
| 46.25 | the partition bites. Nobody may take over |
| 48.19 | the peers give up |

With no takeover, the last fault hit the standby. It stalled a message for 1,238 ms, over the limit too.

The adaptive timeout did not cover it: that grows with late heartbeats, and not with a late log. It was the second needless
drop to come just before a partition ([the first](soak-and-fleet.md#separate-machines)). [The cause was BBR](late-standby.md), these hosts' default for TCP, which
every ten seconds or more sends four segments a round trip for 200 ms. The link no longer uses it, and a log that stands still is now given 250 ms. We tried
400, and gave it up: `carrier` peers left the primary's address meanwhile.

## What stays from the first detector

**Silence counts only while the listener runs** (`pair/watch.h`). A host that stalls both machines at once then causes
nothing, and a node that wakes from a pause does not blame its mate.

**Turns are bounded by time.** On an oversubscribed machine a turn that read or sent a fixed number of packets took 10 to
30 ms, and one run saw eight changes of primary in 30 s.

**A quiet link is not a dead mate.** The primary first dropped its standby when the link alone fell silent. That once
happened 250 ms before a real partition of the primary, and all 660 associations restarted. A mate that is heard elsewhere
gets `slow_standby_ms` (150). The price is a stall of that length when the link is really cut. ([The present limits](late-standby.md#the-policy).)
