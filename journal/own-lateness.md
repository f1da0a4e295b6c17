# A node does not hold its own lateness against a peer

**Decision.** Every timer that awaits a peer's answer runs longer by the time that packets spend waiting in this node, up to 2 s. The sweeps after a takeover slow down to an eighth for quiet associations while the node is behind.
A peer that may be writing to a dead address keeps a window of 8 KB for its next six SACKs.

## Timers

With 20,000 associations on one core, SACKs waited in our socket for longer than our own timeout. Each false timeout resent DATA, counted an error, and probed the other path.
The primary sent 11,000 to 23,000 heartbeats a second, and read as many answers. With the allowance it sent 3,000 to 8,000. That is one run each, and the second had [triage](triage.md) too.

The allowance is the wait to be read, in the engine, in the gate and to be sent. It falls no faster than time passes. Otherwise every timer would fire at the moment that a frozen disk lets the DATA out.

## A narrow window hides a dead address

Without adoption, `quick` peers went on sending each new message to the dead machine, and waited 1, 2 and then 4 s. The successor's announcements had overloaded it, so it had offered them 256 bytes.
usrsctp takes a window of under a packet for a closed one, and its message for a probe. The capture shows that such a timeout is not counted against the path, which is never left.

To spare all peers while the mate is away would switch the throttle off just when it is needed. Six SACKs are as many timeouts as any peer needs.

## Three programs on one core

The outside check gave both gateways and the arbiter one core, and then cut the primary's power. Half of 2,040 associations ended. We expected a survivor that was swamped. In fact **no packet left it at all**, for one of two reasons. A third showed once those were mended.

1. **The gateways starved the arbiter.** They raise their own priority, and it did not. It ran for 3 ms in each second and waited for 980. So the standby entered failsafe mode, and did not take over.
   The arbiter now raises its priority above theirs.
2. **The gateways starved their own threads, and did not notice.** Two loops in real time took 70% of the core. The I/O threads ran for 35 ms in each second and waited for 930, so the log crawled and the standby was dropped.
   A node counted as [starved](starved-or-overloaded.md) only if others had half of its cores, and it took its own interrupts off the others' time. Now an eighth is enough if a thread waits eight times as long as it runs.
3. **Once the loops did that work themselves, they took 90% of the core.** Each filled the other's rests. The WALs' threads ran for 1 to 9 ms in a second, so output stood still, and the loops were kept busy by the peers' repeats.
   Loops that find their core full of each other now rest at the same moments of the clock.

| build | ended, without and with two busy loops |
| --- | --- |
| b1e299d2 | 963 and 955, both without |
| the first cure | 0 and 956; in another run 964 and 1,335 |
| the first two | 0 and 0; in the whole scenario 2 and 1 |
| all three | 0 and 0, in one run of the whole scenario |

The third cure also cut the peers' repeats from 409,000 to 170,000, and the longest outbound wait from 4.0 to 1.0 s. The loops still take 86%, because their turns reach far into the rest.
Inbound messages still wait for 6 to 11 s, since that core does not carry the load.

We did not let such a loop leave real time: the first to do so would be starved by the other.
