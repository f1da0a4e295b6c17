# Sequence numbers only for the streams in use

An association keeps its streams' sequence numbers in pages of 19, and only the pages that have carried an ordered message. An image lists those pages once the log has the format of 3.0.
So 65,535 streams cost what 16 do, until they are used.

## The problem

Real peers offer 65,535 streams. With `streams = 65535` each association had 256 KiB of numbers, in memory and in each of its images. With 2,000 associations and only 2,000 messages/s,
a restarted standby was still out after 40 s and 42 abandoned catch-ups, and grew to 4.5 GB. Every live message forces its association's image out, so the feed's backlog looked hopeless.
With the default of 256, an image had a kilobyte of them, and every message had one more cold line to wait for.

## The options

| | |
| --- | --- |
| A list up to the highest stream used | One message on the last stream brings back all of the cost. |
| A sorted list of single streams | A peer that uses them in falling order has us move 8 GB. It also doubles the room of an association that uses all. |
| **Sorted pages** | The same order moves 240 MB. All streams in use take 5% more than before. If the first streams are in use, a page is found without a search. |

One page lies inside the TCB. It has 19 streams because the drills use 16 and M3UA often 17, and 19 take no more room than those.

## The format

The earlier form is a count and then all numbers. The new one sets the count's highest bit, and the pages follow. Every 3.0 reads both.
Whoever records an image chooses the form by the format in force, so a pair in the middle of an upgrade still writes all streams. Its memory is small already, but its rejoin is as slow as before.

Two copies may differ in a page whose numbers have all wrapped to zero, since the earlier form does not tell it from an unused one. They compare as equal.

## The result

In the run above the standby is now back after 0.2 s, with no abandoned catch-up. Each gateway's memory peaks at 84 MB, and the worst wait is 17 ms.
