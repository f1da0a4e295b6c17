# Who waits for a link that is too slow

**Decision.** The standby stays, and the applications' sends yield first: they keep a seventh of the link. That grows to two thirds as work that was already taken on waits for them.
After 2 s the pair shows the flaw `link-rate`, and any overload of a second is logged with its cause.

## The problem

The rig's `slowed-link` offers 48 Mbit/s of payload each way to a link of 70. Inbound messages waited 15.9 s, the pair said "protected", and nothing was logged. In `choked-link` (19 each way, to 20) the standby was dropped.

- **Requests kept two thirds of the link,** so the peers got about half of what they offered.
- **A window slows only the busiest associations,** since each may always have a chunk in flight. With the peers 13% short, the busiest got a third of its rate. So nearly any lasting shortfall is a wait as long as the overload.
- **A connection that was held back still had one whole read in 20 ms,** to show that it lives. That is 13 Mbit/s, whatever its share, and it is what cost `choked-link` its standby.
- **The library's window began late and was at least 512 KiB,** so a second or two of sends were taken on before any was refused.

An even split cannot keep 3 s in `slowed-link`: served in order of arrival, messages would wait 5 s. Something must be refused, and only an application can be.
It hears `kQueueFull` at once, and can reject or reroute. A peer's user learns nothing until its own timers fire.

## What each step gained

These are single runs on a shared host, with seed 710201 of the rig and seed 2 of `storm-on-a-thin-link`, whose limit on a gap is 1,000 ms.

| requests keep | `slowed-link`, worst wait | `choked-link` | thin link, outbound gap |
| --- | --- | --- | --- |
| two thirds | 14.7 s | standby dropped; 1.8 s | 1,468 ms |
| a quarter, with reads of 2 KiB and a window from 64 KiB | 13.6 s | standby kept; 7.0 s | |
| an eighth | 2.5 s, with a frozen host | kept; 6.8 s | 1,179 ms |
| a seventh, or two thirds while the application consumes nothing; the window begins sooner | 1.9 s | | 1,021 ms |
| **from a seventh to two thirds, as the application's work waits from 200 to 500 ms** | **1.5 and 2.0 s** | kept; 7.0 s | **767 ms** |

A fixed small share would be wrong for an application that answers each request: the gateway would take six requests for each answer that it lets out.
Such an application stops consuming when it cannot send, which now raises its share. One that goes on consuming, and queues its answers itself, stays near a seventh.

## Large commits

An application with a backlog makes commits of a megabyte, and a commit is one batch. On 20 Mbit/s that took over 550 ms, the standby was dropped, and the power cut that followed ended half of 100 Linux associations.
That limit dated from before peers got [signs of life](signs-of-life.md). It is now 1 s, just short of when Linux gives up with carrier timers, and the wait of packets behind such a commit is not held against the link.
The same run, and one with usrsctp, then kept the standby and every association. Such commits leave the peers only a tenth of that link, and gaps reached 2.4 s.

## Considered, and not built

- **Dropping the standby after 2 s,** as d15bcc54 did for a link that it believed had slowed down, bounds the wait. But the next crash then ends every association, and `storm-on-a-thin-link` is just that case.
- **Windows in proportion to demand** would give every association the same wait. But a closed window hides the demand, and the source of a storm would get the most.
- **Serving longest first the association that has been held back longest** is a polling system. Beyond capacity its rounds grow geometrically, so it would at best halve the wait.

## What stays

When the peers alone offer more than the link carries, the busiest wait for as long as that lasts. `choked-link` demands 3 s, which it had met only by the drop, and it now fails.
