# A snapshot is facts, mixed into the live log

**Decision.** A snapshot is a stream of facts that restate the store, mixed into the live log. Control state goes first, and held payloads
follow from newest to oldest, paced by the delay that they cause. So the primary never pauses, and one mechanism serves a mate, the WAL
and its compaction.

A node that still holds a copy now [catches up by difference](rejoining.md).

**The problem.** Three things need a copy of a running store of up to 4 GB: a mate that rejoins, the WAL when the
mate is dropped, and the WAL's compaction. The thread that makes the copy also makes the heartbeats, so it can never
stop for more than a few milliseconds. And output must wait for the WAL from its first moment, long before it holds
everything, because that moment is the takeover.

**Options considered.**

- *fork() and write the child's memory.* Copying the page tables of gigabytes is itself a pause of the order of the
  failure detector's limit, and the simulator could not run it.
- *Association by association, whole, filtering the log for those not yet sent.* Simple for the mate. For the WAL,
  an association's output would wait until its turn in the walk: seconds, with full windows.
- *The same, but sending an association whole on first touch.* At a takeover all are touched at once, so this is the
  whole 4 GB in one go.
- *Control state on first touch, payloads behind.* Built.

**How it works.** An association's image has no entry for any message, so it is a few hundred bytes whatever is held. It is
*restated*, which means sent again as a fact, by a paced walk over all associations, or just before the first live fact about
it. Queues are restated from newest to oldest, so the follower always holds a suffix, live facts can pop the front without
it, and what is consumed meanwhile is never sent. The two facts that need old payloads (a message assembled from held chunks,
and a closure that returns the send queue) have just those restated first.

Restating what a store already has changes nothing. So compaction is only starting a new segment with a snapshot in it,
and recovery reads the old segment and then the new without knowing which it is in.

**Pacing.** Nobody tells us how fast the link or the disk is, so the window of unacknowledged snapshot is steered by
delay (`replication/pacer.h`).

**A wrong guess.** The first pacer allowed 512 KB a turn. In the unit test's 1 Gbit/s link with a 20 ms round trip it
used 25% of the link (307 MB in 10 s): one such batch takes 4.2 ms to serialise, which the pacer took for a queue. At
128 KB a turn the same test uses over 80% and queues under 12 ms.

**A link that is nearly full.** With live traffic at 90% of a capped link, a mate took 10 s to catch up in one drill, and in
another had not after 22 s. We suspected the pacer, but its unit test shows it taking what is left. The snapshot had long
been sent. What remained was the backlog of the live log from a burst, which drains only at the spare rate, and which described
messages that had all been consumed. So a mate that is too late to be a standby now starts again once its backlog is twice
the size of a new snapshot. That is the WAL's rule for compaction. An abandoned catch-up also no longer lengthens the
wait before the mate is admitted as standby, since it had held up nobody.

At first the rule acted at once, and that was a mistake. On a link with a round trip of 60 ms, TCP's slow start alone makes
such a backlog, and each new connection began it again: the mate never caught up. Now the first attempt may be late for a
second, and each further one for twice as long. The two drills take 4.1 s, for 3.4 s of which the application is not
reading, and 2.6 s. With 9 MB that stay held and about 8 Mbit/s to spare, it takes 9.4 s, as it should.

Beside its payload, a message costs the link 32 bytes inbound and up to 90 outbound: a quarter more at the rated load. By
our count, variable-length integers would save about a tenth of the link. That would be a second format, to be negotiated
through a rolling upgrade, and we did not build it.

**A link that is not the limit.** With two cores for each machine a snapshot goes at 400 to 900 MB/s, and keeps both loops
busy. On our virtual machines it drops to about 250 MB/s after 2 GB, with the mate 80% in the kernel; touching fresh huge pages
is as slow for any program there, so we take it for the host's page faults. We tried prefetching the payloads, and holding
back the WAL's snapshot while the mate's could use the loop. Seconds to redundancy with 1 GB, the mean of eight runs on
six machines: 1.76 as it is, 1.73 prefetching, 1.64 holding back, 1.57 with both. Runs differ by more than that, and neither was kept.

When 4 GB of holes fill before the mate has them, each message is restated as it is assembled, faster than the mate takes it.
At 64 MB of backlog ([now more](draining.md)) the catch-up is abandoned, and it ends only once the queues have shrunk. Writing four times as much to the link in
a turn cut the abandoned attempts from 22 in six runs to 6, but not the time: 16.1 s against 16.7. Making the peers wait for
the mate might, but that is just what a catch-up must not do.

**What remains.** From the drop of the mate until the WAL's snapshot is whole, the oldest held payloads have one
copy. That is milliseconds at rated load and seconds with full windows. A crash in that time is salvaged and reported,
never resumed.
