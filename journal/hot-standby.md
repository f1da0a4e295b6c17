# A hot standby

**Decision.** The standby has the next segment of its WAL on the disk, its overheard packets sifted, and a note of whose output may die with the primary. After the swap it tells the
applications first, and then lets nothing go ahead of the oldest message. It does not build its engine or replay early, because that would gain about a millisecond and cost it its copy.

**The problem.** With shadowing a failure loses no packet, so the whole stall is ours. It was 52 ms after a power cut, of which only 22 were the silence and the swap.

## Where the time went

`tools/timeline.py` prints a kept drill millisecond by millisecond, from the capture and the records at both ends. Beside it we sampled the gateway every 0.1 ms, and traced
the syncs and the application's reads and writes. These are the parts of the time after the swap, at rated load on a busy machine. They overlap.

| what | ms | cure |
| --- | --- | --- |
| Each sync of a new, growing file | 2.6 to 4.1, and a message waits for two or three | a prepared segment: 0.5 |
| The sweep's SACKs and probes, ahead of the backlog | 10 to 15 | only doubtful associations at once |
| A probe's round trip and another sync, for each association with one unacknowledged chunk | 5 to 10 | no probe, if no SACK was missed |
| The SACKs for replayed DATA, ahead of the application's messages | 3 to 6 | they wait 10 ms for DATA to share a packet with |
| Slow start of the busiest association, whose round trips were 5 ms long just then | 10 | a first window of one burst |
| Sifting 60 ms of overheard packets | 1.3 to 1.6 | each is sifted when it is 5 ms old |
| Answering the heartbeats of the last 40 ms again, at the head of the replay | up to 4 | those that the primary lived to answer are dropped |
| At high rates, the peers' SACKs waiting behind a replay that went at a fixed pace | 40 for each round trip | the pace doubles with each turn |
| The first turn's work, before the application was told | 2.7 to 3.9 | the first turn does nothing else |
| The client library, copying all of its requests four times before it wrote any | 1 to 3; 10 at 240,000/s | pieces of 32 KiB |
| The WAL's snapshot, and the roll call of the associations | 3 | the one starts 10 ms later, the other takes small steps |
| Pages that the death watch's fork had left shared: each first write interrupts four cores | 1 to 2 | they are written once, after the fork |
| ARP, on a standby that had just booted | 5 to 7 | the self-test probes every peer |
| In a switchover, destroying the engine before the last facts were written | 1 | another thread does it |
| At high rates, output lingering because the backlog looked like overload | 25 | lingering returns gradually |

The swap itself waited for the embedded arbiter's sync, and SQLite's log was a growing file too. It is now padded when the arbiter starts.

## What the first sync must wait for

Nothing leaves before the WAL has the facts that it reveals, and that stays. So we made the sync cheap. This is ext4 on a loop device, with appends of 64 KiB, in ms:

| the file | first sync | later ones |
| --- | --- | --- |
| created at the takeover | 2.6 | 4.1 |
| allocated beforehand (`fallocate`) | 2.9 | 4.3 |
| **filled with zeros beforehand** | 1.2 | 0.47 |
| the same, with `O_DIRECT` and `O_DSYNC` | 1.1 | 0.44 |

We had expected the creation of the file to be the cost. It is the growth: each sync that changes the file's size or extents waits for the file system's own log. Allocation does not help, because the
first write to an allocated extent changes it too.

The file has its final name from the start, since a rename would need the folder synced. Recovery already took trailing zeros for a clean end, so the format has not changed, and a segment of
nothing but zeros is an empty one. The simulator's disk prepares segments too. The segment grows in pieces of 512 KiB, so a takeover waits for one piece at most.

The first sync need not wait for the snapshot. A live fact has its association restated first in any case. The price of starting 10 ms later is that the WAL is whole 10 ms later.

## What we did not build

- **Replay during the swap.** It would overlap 1 to 2 ms of work with the arbiter's sync. But a standby that has applied facts of its own can no longer follow. If the swap then hangs, and the primary
  was only paused, the primary could neither commit nor drop it. Today that case costs nothing.
- **An engine that is built beforehand.** We had expected this to be the largest part. Making an association's volatile state takes about 0.5 µs, and all that the backlog needs came to 0.6 ms of the loop's first 15.
  To keep that state right while the log changes the associations would need a second path for every fact.
- **Attaching during the swap.** The library would write its requests to both machines, with two cursors and a way to call one off. The application's first bytes now come 1 to 2 ms after the
  swap, and the loop is replaying meanwhile.

## The busiest association's window

At 400,000 messages/s and more, most messages were late by 50 ms after a power cut, and one association's by 115 to 306. Its capture showed a congestion window that began at three packets and grew by two or three steps
in each round trip of 20 ms. There were two causes.

- A successor inherited a window only if its predecessor had kept no message waiting, which we took for the sign of an uncongested path. But a busy predecessor makes messages wait, so that they share packets.
  So the very associations that needed a window got none.
- Slow start counted at most two packets for a SACK. The drill's lean peers send one SACK for each batch that they read, so the window grew in a straight line. usrsctp SACKs every second packet, and gains nothing from the cure.

A successor's first window is now 16 packets more than its predecessor had in flight, if no more than 128 KiB were waiting. One SACK counts for up to eight packets, the figure of RFC 9406 for a sender that does not pace.
These are the worst waits of outbound messages that were due in the first 250 ms after the cut, at 500,000/s, with two seeds on a busy host:

| the successor inherits if | packets for a SACK | ms |
| --- | --- | --- |
| one burst or less was waiting (26a1a92) | 2 | 125, 121 |
| **128 KiB or less were waiting** | **8** | 54, 68 |

We did not try the two changes apart. Replicating the window itself would be exact, but costs a fact or a field on the hot path; it was not built.

**This departs from RFC 9260,** which starts a new path with about three packets. It applies only if the successor has missed no packet, and the window halves with each timeout in which it is not used.
We have not measured it on a thin path to the peers.

## Handshakes that the standby had only overheard

With shadowing, 128,000 associations and a power cut 4 s after the last had opened, the successor sent 4,500 COOKIE ACKs before its first DATA. The standby had heard every handshake, and kept each in the strangers' queue,
which it works off at the pace that protects the link. It was still doing so, and at the takeover what it had just taken out passed for recent. Freeing the rest of that queue took another 6 ms.

Charging less for a packet that is not relayed would have let a flood push the peers' packets out of the tail. So a stranger's packet that the primary hears too is now kept only if it can go at once.

## Measured

`tools/speed.py faults faults,ip` at 31c36e6, with the seeds 9151 to 9153, four cores for each machine and no whole-program optimisation. Builds and other tests shared the host and its disk.
Each figure is the worst wait from a fault until the next, in ms, so it includes half a second on the WAL alone, and the rejoin.

| | UDP: median | the worst | IP: median | the worst |
| --- | --- | --- | --- | --- |
| 30 power cuts | 28 | 106, 58, 30 | 27 | 208, 95, 93, 32 |
| 9 kills | 16 | 40, 17, 17 | 8 | 11 |
| 9 switchovers | 5 | 7 | 4 | 6 |

We did not keep those runs. In the runs that we kept, the takeover of a kill stalled messages for 6 to 8 ms, and the longer waits began 50 ms or more after it. One was 342 ms, with output leaving in bursts 50 ms apart.
We take that for the shared disk. In ten more kills we traced the syncs: the two longest waits, of 14 and 16 ms, began with syncs of 12 and 11 ms. One of 11 ms had no slow sync.
On another host, whose cores were taken away for about a tenth of the time, 30 power cuts took 30 to 52 ms, 9 kills 11 to 44, and 9 switchovers 15 to 35.
