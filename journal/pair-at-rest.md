# What a pair at rest costs etcd

**Decision.** A primary with a standby writes its record only when the WAL's mark has moved. The trial that shows that the arbiter takes writes stands in for that second's read.
Each node still asks once a poll.

300 idle pairs cost etcd 2.2 cores and 300 writes a second. These figures are for each pair and second, from twenty pairs without associations on one member with authentication, no TLS and its data in memory. Each run took 15 s.

| | etcd's processor time, ms | requests | entries in its log | revisions |
| --- | --- | --- | --- | --- |
| before | 6.65, 5.90, 6.35 | 2.5 | 1.5 | 1 |
| no renewal without a new mark | 5.41, 6.20 | 3.0 | 1.0 | 0 |
| **and a trial in place of a read** | 4.36, 4.42 | 2.0 | 1.0 | 0 |
| and a standby that asks every second poll | 4.08 | 1.5 | 1.0 | 0 |

**Our wrong guess** was that the writes were the cost. Without them the primary made trials instead, and etcd saved nothing but its history. A request costs about the same whatever it asks.

The last row was given up. A standby that alone has lost the arbiter must know within one poll, or a switchover goes to a machine that cannot serve, and failsafe mode comes late. Two tests showed that.
Nor can the standby leave the trials to the primary, since etcd may take one machine's writes and not the other's.

A pair with any traffic still writes once a second, because the mark bounds what two forgetful disks can undo. After a rest, the first new mark is now written at once.
A watch could replace the reads, but would not show that a member still has a majority. For less load, raise `arbiter.poll_ms`.

## On separate machines

At [full size](fleet-at-full-size.md), with the default timers, 300 pairs cost etcd 5.6 cores before any fault, and six spares kept it from starting at all. None of this showed on one machine.

| what we changed | why | what it gained by itself |
| --- | --- | --- |
| A node leaves the arbiter alone in a stall that its network is known for. | It asked after every 10 ms of silence. One member answered 1,870 requests a second where 350 were due. | One member's load fell from about 1.8 cores to 0.96, on other machines. Twenty stalls of 25 ms now cost no request. |
| A renewal or a trial goes to a second member after 100 ms, not 10. | We blamed the 5.6 cores on these. **That guess was wrong:** the load stayed. | Not measured. With it, etcd's log took 295 entries a second. |
| A read that finds every member busy waits for one. | It failed at once, so the arbiter counted as lost and `drain` refused. | Not measured alone. |
| Each pair's poll is shorter by up to a tenth. | Pairs that had started together asked together for ever. | Not measured alone. It costs 5% more requests. |
| A spare has at most eight reads under way, and eight more for pairs that it has lost sight of. | 1,800 handshakes at once all timed out, and began again. | With etcd on one core, six spares saw no pair in 16 s before, and all 300 within 20 s after. |
| A spare reads a record that names a standby every 4 s, and keeps no connections warm. | Two spares asked as often as the whole fleet. No side is offered sooner than 5 s after its standby falls silent. | 75 reads a second for each spare, not 360, by count. |
| The age of a check causes no heartbeat. | A quiet pair with a 75 ms heartbeat sent 111 a second. | 59 a second, and 5.8% of a core for the pair, not 6.8%, in one run of each. |
