# What a commit consists of, and what is left in it

**Decision.** The link, TLS and the calls of a sync stay as they are. Each change that we tried or priced was worth 3% or less, or moved no message's wait.
What is left of the tail is the start of each snapshot, and what is left of the rated load's cost comes with each round.

All figures are from a Xeon with other work beside the rig, with [the early stock](early-stock.md) and [the writer in real time](writer-in-real-time.md).

## The steps

Both machines logged each batch's steps by one clock. Cells are the median and the 99th percentile, in ms from the primary's sealing it. Each column is one run.

| | rated | 600,000/s | 1,000,000/s, with the rig's cores full |
| --- | --- | --- | --- |
| the standby has it | 0.17, 0.44 | 1.10, 2.6 | 2.3, 9.7 |
| has applied it | 0.29, 0.58 | 1.55, 4.1 | 3.2, 11 |
| has it on its disk | 0.91, 2.7 | 2.8, 7.5 | 6.5, 20 |
| the primary knows that its own disk has it | 0.77, 2.7 | 1.7, 6.1 | 3.7, 18 |
| has the acknowledgement | 0.64, 1.1 | 2.2, 5.4 | 4.7, 14 |
| has the report of the other disk | 1.21, 3.2 | 3.6, 8.8 | 8.1, 22 |
| **commits** | 1.24, 2.9 | 3.5, 7.3 | 5.6, 18 |
| a pass of the writer, mean | 0.59 | 1.15 | 2.2 |
| of that, the manifest | 0.00 | 0.07 | 0.18 |

So the commit mostly waits for the second disk's report, which is [the grace](floor-of-a-commit.md). The manifest and the parity hardly count. That run at 600,000/s had a p99 of 20 ms for its messages.

### A quicker link

We guessed that the link's steps of 128 KiB waited behind other jobs, and that its ticks of 500 µs mattered. One run changed between four ways every 110 ms, so that all four met the same noise. Cells are medians, in ms.

| the link | 600,000/s: the standby has it | commit | a message, in and out | 900,000/s: has it | commit | a message |
| --- | --- | --- | --- | --- | --- | --- |
| **as it is** | 0.93 | 3.22 | 6.1, 11.4 | 1.24 | 3.51 | 8.0, 13.8 |
| writes 1 MiB in a step | 0.90 | 3.21 | 6.3, 11.5 | 1.15 | 3.96 | 8.9, 14.6 |
| and is read every 100 µs (5b6af297) | 0.75 | 2.43 | 5.8, 11.1 | 0.96 | 3.59 | 8.5, 14.3 |
| stays with the loop | 0.54 | 2.31 | 5.7, 11.0 | 0.83 | 4.12 | 10.2, 16.2 |

The loop hears of a commit only between two forks, so a little less time on the link seldom saves a round.

## The warm tail

At 900,000/s, seven in ten of the slowest hundredth of the inbound messages fell due within 40 ms of a segment's start. At 600,000/s seven in ten met two hitches of the machine's own disk, on both WALs at once.

A new segment must have an association's image before any fact of it. So no pacer has a say in the first 25 ms, which add about 8 MB of images and their names to 9 MB of facts.
A whole snapshot has 12 to 14 MB, and comes once a second. The primary's cores work a tenth more in its 400 ms, which is 4% of all their time.

We guessed that it hurt because both disks met it at the same moment, and gave the standby shorter segments (181a61d6). The inbound p99 at 900,000/s was 39 and 38 ms with that, and 35 and 41 without.
The 90th percentile rose by 8 ms at the primary's starts, and by 3 at the standby's. So the burst costs the primary's cores, and not the disks.

| what could still be done | why we did not |
| --- | --- |
| Longer segments | A resumption replays a whole one, at 2 ms a MB, while the peers wait. And the burst would still cover more than a hundredth of the time. |
| Write the names later | They are a third of the bytes, by their sizes. But a salvage needs them if damage takes the segment's header with the first images. |
| Let a reader skip the facts of an association until its image comes | That would spread the burst as far as we like. But those facts also number the mailbox's deliveries, so recovery and salvage would both change. |

## The processor time

By profiles of the gateways' cores, in ns a message. At the peak they are the primary's, of 5,700. At the rated load they are both machines', with cards, of 20,200.

| | peak | rated |
| --- | --- | --- |
| OpenSSL | 270 | 1,620 |
| all copies, of which the streams make most | 150 | 480 |
| the streams' and the link's own code | 140 | 600 |
| the link's UDP | 120 | 2,060, of which 580 wake the other end |
| the applications' TCP | 170 | 1,220, of which 420 do |
| the WAL's writer | 200 | 2,670, and 660 to wake it |
| the loop devices' threads, which are not the gateway's | 130 | 3,470 |

At the peak that is 1.05 µs against a limit of 0.6. AES alone takes 0.15 at the 4.9 GB/s of OpenSSL 3.0. A library with VAES could save about 0.1, but Debian's is for x86 alone, and would need a provider of our own.
A copy that stays in the cache costs about 12 ns a message, so we removed none. Each slice of 128 KiB did end in a third, small send. A slice is now seven records, which fit two, and the small sends fell from 1,463 a second to 124. With 120 KiB they did not fall.

**At the rated load nearly all of it comes with each round,** and is 9 µs of the 20. A round has one sync on each disk, three datagrams or batches of them, and a write and a read for the application.
The primary reads 8,200 TLS records a second, of which 6,400 are the application's, and each costs OpenSSL about 4 µs on a cold core. Only [fewer rounds](rated-rounds.md) would take much off that.

Since rounds of 1.5 ms, the link's delayed acknowledgement of 1 ms often finds no batch to ride on. The primary then sends 326 bare ones a second, against 113, which costs about 0.25 µs a message (computed).
A longer `kAcknowledgementDelay` would end that, and would make the repair of a lost last datagram as much later. We have not tried it.

### Fewer sleeps in a sync

A loop made syncs of 24 KiB on two of the drill's disks, in each of these ways in turn. Cells are µs, from two runs.

| | the thread's time | median of a sync | |
| --- | --- | --- | --- |
| **the parity through the cache, a direct write, `fdatasync`** | 53, 69 | 279, 360 | |
| both by `io_submit`, and `fdatasync` | 43, 50 | 325, 334 | It would save 0.5 µs a message. The tests of failing disks replace `pwrite`, and would all have to change. |
| both by `io_submit` with `RWF_DSYNC`, in one sleep | 36, 65 | 1,179, 2,802 | Not traced. |
| the parity beside the stream's blocks, in one write | 39, 58 | 283, 358 | The next sync would overwrite the only parity. |

Waking the loop device's thread is a third of the writer's time in every case, and a real disk has no such thread.
