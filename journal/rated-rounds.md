# The rated load: how long a round should be

**Decision.** A round stays at about 1 ms at the rated load. Longer ones make a message cheaper and later, and no length meets both 15 µs and a p99 of 5 ms.
We kept the one that has the lowest p99 once the WAL's files exist.

## Measured

`rated,cards` for 11 s on an idle virtual EPYC, at 5bc9503c with the round set by hand. Each row is one run. The last two columns are the medians of each second's p99, outbound.

| a round every | µs a message | p50, ms | p99 | in the first 4 s | afterwards |
| --- | --- | --- | --- | --- | --- |
| 700 µs | 22.0 | 2.96 | 5.26 | 5.5 | 4.4 |
| **1,000 µs** | 18.5 | 2.94 | 5.65 | 5.9 | 4.5 |
| 1,400 µs | 16.9 | 3.38 | 5.67 | 6.1 | 5.2 |
| 1,800 µs | 15.7 | 3.73 | 6.18 | 6.6 | 5.6 |
| 1,000, and the pool does the sending | 21.2 | 3.29 | 6.24 | 6.8 | 5.4 |
| 1,400, likewise | 17.5 | 3.58 | 5.88 | 6.4 | 5.3 |
| 1,000, and the standby acknowledges only with its disk's report | 19.8 | 3.28 | 5.55 | 5.8 | 5.2 |
| 1,400, likewise | 16.6, 18.2 | 3.33, 3.76 | 5.65, 165 | 5.8, 6.6 | 5.1, 6.0 |

The run with 165 ms had one stall of 0.2 s, which we did not trace. Three more runs, at 1,000, 1,400 and 1,800 µs, had a p99 of 27, 13 and 211 ms while the host kept the cores waiting for 233 s in 44.

**The first 4 s are the WAL's first life.** Until its first segment is replaced, each file is written once to make it and once to use it, and the rig's two WALs share a disk. A machine keeps its files through restarts, so it meets that once.
`tools/speed.py rated` lasts 5 s, and so measures little else. To make 96 MiB of files at every first start would mend that figure and hardly anything more, so we did not.

## Where the time goes

One profile at rounds of 1 ms, from before the packets and the loop were made cheaper, in percent of a core. So 6 is 1 µs a message.

| | |
| --- | --- |
| the kernel's sending, with the cards' polls that fall into it | 32 |
| our own code, on cold associations | 52 |
| the WAL: three sleeps for each sync, and waking its thread | 12 |
| the link's and the application's sockets, half of it waking the other end | 12 |
| waking the pool and the loop, and heartbeats | 10 |
| the rest of the kernel | 10 |

By the first table a round costs about 0.4 ms whatever it carries, and a message 12 µs. So 15 µs need rounds of 2 ms, unless the round gets cheaper.

## What is left

- The WAL's sync could be one sleep and not three, if the stream's blocks and the parity were submitted together. By the profile that would save 0.7 µs.
- Packets are not sent in batches at this rate, since a round has less than one for each peer.

At 1,000 messages a second each way a disk still takes 132 TB a year. With 2 million entries in the table, a worker's join or death held the answers up for 15 to 20 ms.
