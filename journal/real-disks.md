# Do two real disks keep their promise?

**The answer.** Yes, as far as virtual machines can show: no SACKed message and no accepted send was lost in 118 power cuts, 38 of them of both machines. One slow disk costs nothing that we could measure,
and two cost 50 to 90 ms a message. Three of the six runs failed on other checks, and [what a virtual cut leaves unproved](#what-these-cuts-do-not-prove) is not small.

**The question.** With default settings, nothing is SACKed that no disk has. Does that hold when each WAL is on its own machine's disk, through 100 power cuts, 20 of them of both machines?
And what do the disks add to a message's wait when both are sound, when one is slow, and when both are?

**Why one machine cannot answer it.** There both WALs are loop devices over one disk or one memory, under one kernel. Their syncs queue together, so "either disk will do" is never tried
on two disks that are late independently. A slow disk is a `sleep` that we preload, and a power cut is an `ioctl` of our own choosing. Each imitation was written by those who wrote the WAL.

**The size.** Three machines is the least: two that lose power, and one that keeps the records. The rated load takes four cores of a gateway, and these machines' tunnels take about
two more. usrsctp needs 30 to 60 µs a message, or up to four cores, beside the application, the capture and the tunnel. So it is 6, 6 and 8 cores. Eighty single cuts of 8 s, twenty
double ones of 25 s, the controls and fifteen timed runs come to about 40 minutes, or 14 core-hours.

## The instrument

The drill already runs on separate machines, and we first meant to use it. But its judge excuses a reported loss when both machines die under one record, which is the very case in question, and its application
drops a spool's repeats by name before they are recorded. The outside rig's checker does neither. So [`machines.py`](../tests/promises/machines.md) runs that rig's programs at given addresses.

A message that the application has read needs no disk, and a SACK leaves with the delivery. So the application reads for one second in five, through a buffer of 128 KiB.
With these round trips it never caught up, and the median message waited 15 s in the gateways. Each start has an empty `run_dir` and a monotonic clock at zero, as after a boot.

## The cuts

All are of 4688e227, with 2,040 associations and 30,000 messages a second each way, from twelve usrsctp peers that are `tuned` and `quick` in turn. The MTU was 9000, and no address could move.
A *silent* cut is a partition, and 0.1 s later the loss of power. That lets the last writes finish, so we added *abrupt* cuts, which have no partition. It took 14 core-hours in all.

| run | seed | cuts | SACKed | from spools | lost | sends (listed) | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 4601 | 10 of both, silent | 6,903,703 | 1,497,762 | 0 | 7,968,043 (810,836) | **failed**: repeats, and not whole in 90 s |
| 2 | 4602 | 14 of the primary and 6 of the standby, silent | 3,922,884 | 0 | 0 | 3,917,135 (0) | passed |
| 3 | 4603 | 42 and 18, silent | 12,545,228 | 0 | 0 | 12,528,920 (0) | **failed**: six stalls |
| 4 | 4604 | 8 of both, abrupt; `--wal buffered`, both disks at 200 operations/s | 4,876,410 | 1,335,887 | 0 | 5,061,567 (646,974) | **failed**: not whole in 90 s |
| 5 | 4601 | as run 1, with the mended checker | 6,230,075 | 2,302,646 | 0 | 6,844,825 (776,154) | passed |
| 6 | 4607 | 10 of both, abrupt | 2,882,536 | 0 | 0 | 3,068,264 (73,748) | passed |
| control | 4605 | 1 of both; `--wal none`, `tuned` peers | 267,026 | 0 | **65,314** | 240,078 (85,572) | failed, as it must |
| control | 4606 | the same with `--wal unsynced` | 265,407 | 0 | **65,235** | 244,448 (87,932) | failed, as it must |

The single cuts came every 6 or 7 s. None ended an association, and the pair was protected again within 4.2 s of each. In runs 1 and 5, eight cuts struck both machines at once and two a second apart.
The machines returned together, or in either order and 4 to 22 s apart. Six times they resumed from the WALs, and four times the lineage ended. Later cuts struck while spools were still being copied or read.
All ten cuts of run 6 were resumed, with stalls of at most 5.1 s. `tuned` peers give up before that, so their calls drop at any cut of both. In run 4 three cuts ended the lineage, and one left a torn write.

## The failures

**6,938 repeats from spools in run 1 were the checker's error.** The primary lost power while the application was reading a spool, and what it had read and not yet released came again.
The guide promises just that, but the checker allowed a repeat only to a later tenure. The application now logs its releases. An item may come again only if it was unreleased at a new `Spooled`, once, flagged and under its name.
Run 1's records lack the releases, so it could not be judged again. All its repeats had their names, and the four that we traced were flagged. Run 5 had 6,663 such repeats, all within the rule.

**Run 1 was whole about 2 s too late,** for want of one association. Its idle `quick` peer had backed off to one heartbeat in 110 s, and five had gone unanswered. The gateway answered the next with an ABORT in 7 ms.
We left the limit as it is.

**Six of the 56 cuts of a primary stalled `quick` peers for 3.4 to 3.9 s.** `tuned` peers waited at most 0.4 s in those. In the five worst stalls the peer had sent no DATA, SACK or heartbeat to the survivor's address
for 12 s or more, since an earlier cut of that machine. In the two that we read chunk by chunk, the survivor was sending within 0.4 s, and the peer sent each SACK to the dead machine until that was back.
This is the [listed case](../docs/steering.md#what-no-gateway-can-shorten) of a peer that has lately found the survivor dead, and adoption is its remedy. Had the dead machine stayed away, the stall would probably have been longer.

**In run 4 the spools took over three minutes to be read,** since the capped disks were also copying them and, for half of that time, carrying the load. With the load off, 630,000 messages still took 67 s.
We guess that the merge of several copies makes small reads, and have not checked.

## The latency

Each run is 12 s, the four kinds took turns, and every answer was checked. The figure is from the application's call until the chunk reaches the peers' machine, in ms.
A direct, synced write of 4 KiB took 0.39 ms, or 10 ms under the cap of 200 operations a second.

| disks | median | p99 | worst | p99 of inbound messages | chunks that peers sent again |
| --- | --- | --- | --- | --- | --- |
| memory alone | 10.9, 9.0, 5.5 | 62, 29, 13 | 113, 47, 27 | 125, 36, 16 | 139, 25, 0 |
| both sound | 8.1, 11.9, 4.5 | 43, 30, 21 | 87, 42, 33 | 48, 33, 10 | 305, 6, 0 |
| the primary's capped | 10.1, 4.7, 8.5 | 87, 19, 35 | 147, 40, 52 | 145, 20, 32 | 552, 4, 7 |
| both capped | 86, 49, 75 | 206, 159, 200 | 297, 215, 275 | 597, 217, 246 | 2,474, 1,025, 950 |

The traffic went through tunnels in user space, and when we looked the hosts were taking 10 to 21% of the gateways' cores. So the first three rows differ by less than one row does from run to run.
These machines cannot show what a sound disk adds. They do show that the pair does not wait for its one slow disk. In every capped run it called itself unprotected.

## What these cuts do not prove

The machines' cut kills the processes and drops what the page cache has not synced. It keeps every `O_DIRECT` write, tears no block of 4 KiB, and lets any sync save all creations and renames.

- The WAL writes with `O_DIRECT`. So the runs with default settings show that a write precedes each SACK, but **would pass without the WAL's `fdatasync`**. Only run 4 and its control show that the sync precedes it too.
- A drive's volatile cache, torn or reordered blocks, and a missing sync of a folder were not tried. Only the simulator tears and reorders writes.
- The kernel did not boot, and the disks are virtual. We do not know whether their hosts share a device.

Somebody with two servers and their plugs can close these gaps with the same script.
