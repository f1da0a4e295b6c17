# Who carries the bytes of the link and of the application

**Partly replaced.** The gateway's connections are now served by [one pool](one-pool.md).

**Decision.** A busy connection is lent to one thread, which does its encryption and its system calls in both directions. A quiet one stays with the loop, because waking a thread would cost
more than the work. In the client library it is the other way round: a busy application decodes on its own thread, so that a message stays on one core.

Since [the mailbox was made cheap](cheap-mailbox.md), applications have a thread of their own, which also decodes, and their rates count together.

## The problem

A message crosses two encrypted streams: the link, with about 300 bytes of log, and the application's connection. The loop used to read both, and to write both unless 192 KB were waiting.
That work is 0.8 to 1.0 µs a message, nearly as much as the loop's own. At 600,000/s the thread that now does it is 46 to 59% busy, beside a loop at 71 to 81%. One core could not do both.

## The options

| | |
| --- | --- |
| The loop does all but bulk writes | It held 160,000 to 240,000/s ([lean-load](lean-load.md)). |
| A writer for each stream | [Tried before](more-load.md#a-second-attempt-at-ten-times). Six threads queued for four cores, and the loop still did the reading. |
| **One thread for all busy streams, both ways** (1d8144a) | With the loop and two packet threads, that is one thread for each core. |

A stream is lent above 40 MB/s or with 192 KB waiting, and taken back below 30 MB/s. The rated load is 20 MB/s, so it pays for no hand-over. The two threads share only a queue of plain bytes in each direction.
The loop copies a slice out of that queue before it parses it, because one large copy fetches another core's lines faster than a parser's small reads do.

[The highest rate](highest-rate.md) has what the pair carries with it.

## The library

The library's thread used to decode every delivery, and the application's thread then read what another core had just written. A caller that has received 48 events at once now does the decoding
for the next 5 ms, and the library's thread only reads and decrypts (c9caa6d). Events and unconfirmed sends lie in flat queues, and the buffers of messages are reused (3e2eae6).

We guessed that one flat queue for each association would be enough, with each send's header before its payload. But a confirmation then read a cold line for each send, one after another. That was
8.3% of the application's thread and 9.6% of the library's. With the headers in a queue of their own it is 3.6% of each, and adding a send has gone from 1.5% to 3.2% (ee3b9da; one profile each, at 600,000/s).
