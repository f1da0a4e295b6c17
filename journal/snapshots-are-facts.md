# A snapshot is facts, mixed into the live log

**The problem.** Three things need a copy of a running store of up to 4 GB: a mate that rejoins, the journal when the
mate is dropped, and the journal's compaction. The thread that makes the copy also makes the heartbeats, so it can never
stop for more than a few milliseconds. And the journal must gate output from its first moment, long before it holds
everything, because that moment is the takeover.

**Options considered.**

- *fork() and write the child's memory.* Copying the page tables of gigabytes is itself a pause of the order of the
  failure detector's limit, and the simulator could not run it.
- *Association by association, whole, filtering the log for those not yet sent.* Simple for the mate. For the journal,
  an association's output would wait until its turn in the walk: seconds, with full windows.
- *The same, but sending an association whole on first touch.* At a takeover all are touched at once, so this is the
  whole 4 GB in one go.
- *Control state on first touch, payloads behind.* Built.

**How it works.** An association's image has no entry for any message, so it is a few hundred bytes whatever is held. It
is restated by a paced walk, or just before the first live fact about it. Queues are restated from newest to oldest, so
the follower always holds a suffix, live facts can pop the front without it, and what is consumed meanwhile is never
sent. The two facts that need old payloads (a message assembled from held chunks, and a closure that returns the send
queue) have just those restated first.

Restating what a store already has changes nothing. So compaction is only starting a new segment with a snapshot in it,
and recovery reads the old segment and then the new without knowing which it is in.

**Pacing.** Nobody tells us how fast the link or the disk is, so the window of unacknowledged snapshot is steered by
delay (`replication/pacer.h`).

**A wrong guess.** The first pacer allowed 512 KB a turn. In the unit test's 1 Gbit/s link with a 20 ms round trip it
used 25% of the link (307 MB in 10 s): one such batch takes 4.2 ms to serialise, which the pacer took for a queue. At
128 KB a turn the same test uses over 80% and queues under 12 ms.

**What remains.** From the drop of the mate until the journal's snapshot is whole, the oldest held payloads have one
copy. That is milliseconds at rated load and seconds with full windows. A crash in that time is salvaged and reported,
never resumed.
