# Draining 4 GB, and a catch-up that did not end

**Decision.** Messages for an application do not wait in the output gate. The gateway commits how far it has offered the mailbox, and then
sends straight from the mailbox as fast as the application reads. The WAL is not compacted while the state shrinks, and a catch-up may
fall further behind when the state is large.

A mate that already holds the payloads now [reuses them](rejoining.md).

**The problem.** In `full-windows` the application starts to read again with 4 GB waiting, while a wiped mate catches up
over 1 Gbit/s. No message may wait more than 20 s, and the worst waited 17 to 20.2. And once, after the standby had been
dropped, it had not caught up 52 s later though the link had room.

Figures are from single drills on virtual machines of eight cores, which carry the peers and the application too.

## The loop was not the limit

We had blamed the loop and its copies, because a profile showed it 23% in `memmove`. A profile does not show waiting. CPU by thread,
each second, had the loop 50 to 70% busy while it delivered 20,000 to 40,000 messages a second. What stood still was the number
of deliveries under way: about 2,000, which is the application's 16 MB of credit.

Deliveries waited in the gate like all output, for the fact that says they were offered. So the drain ran at one credit
for each commit, and commits are slow just then: as the windows open, the peers pour in what they have kept. In the
clearest run the mate came into sync halfway, the link queued 8 MB, and the rate fell from 42,000 to 20,000.

| option | |
| --- | --- |
| More credit | Not built. The bytes would wait in the gate, whose limit stops input. And a gateway of the last version forgets credit above 16 MB. |
| Payloads passed to the writing thread by reference | Not built. It saves CPU, which was not short, and a payload's count is not atomic. |
| Offer far ahead, and deliver once the offer is committed | Kept. |

The gate now holds only a mark. When that has passed, deliveries are encoded from the mailbox as credit allows, in pieces that
fit the cache. It is the same way for every delivery, and it also does without the gate's copy.

It has a price. "Offered" can now be well past what the application got, by up to the 65,536 that may be uncommitted. So after
a crash with a backlog, a successor sees more messages flagged as maybe seen than it did, if they are large or its buffer is small. And an
application that has only been working off a backlog is no witness against a rolled-back WAL; its requests still are, and so are [the peers](probation.md).

## Work that was thrown away

By itself that gained nothing that we could measure. The same runs showed two kinds of waste.

- **The WAL compacted itself in the middle of the drain,** at 300 to 435 MB/s, because half of what it described had gone.
  It copied 2 GB that were about to go too. Compaction now waits while the state shrinks by more than its slack in a second.
- **The catch-up was abandoned,** up to three times, when the peers' burst put it 64 MB behind. That threw away a gigabyte
  to save 64 MB. The limit now grows by a sixteenth of the state. That backlog used to be held twice, in the feed and in the
  connection; now the connection gets only 16 MB of it.

Bulk writes had been a chore of the threads that send packets, 2 MB at a time, with the loop polling for each to end. Now the link and the applications
each have a writer, which keeps a stream until it is empty.

| worst wait, s | two cores for each machine | no cores set aside |
| --- | --- | --- |
| `8ef3c33` | 18.7 | 13.1 |
| writers of their own | 13.9 | |
| and offering ahead, and TCP without BBR | 16.1, 12.5 | 15.4 |
| and the two cures above, and the pacer's below | 11.1 | 11.2 |
| and reads of 256 KB in the library, not 64 (not kept) | 11.4 | 13.5 |

Six new seeds then took 8.2, 8.4 and 11.3 s, and with cores set aside 11.7, 13.2 and 15.7. To imitate a slow host, a real-time program took each
core for a quarter of the time. Three machines ran the same seed on both versions: 27.2, 35.1 and 18.6 s before, and 15.8, 18.3 and 17.3 after.

At `a32efc6`, on another machine, three seeds took 16.8, 14.8 and 16.2 s. The first of them was then run there on both versions: 15.1 s at `8ef3c33`,
and 15.8 now. So where the application's host is the limit, this work gains nothing, and the 10 to 12 s that we aimed for is reached only on a good host.
What it removed is the gateway's own ways of being much slower than that.

**What sets the time now** is the application's host. The gateway is out of credit four fifths of the time, 1 to 11 MB lie unread in
the application's socket, and the library's thread runs for 40% of the time and waits for a core for 55%, among 60 peers.
There is a second floor not far below. The peers have kept about 0.8 GB, and send it to the wiped machine's address, so it crosses the link.

## The catch-up

Killing the standby at 14 s did not reproduce it: 16 to 17 s to catch up, with the link full, even on four cores or beside six
busy loops. What did was a host that takes the cores away. The same program took each for a few milliseconds at random.

| seconds until redundant; the cores are gone for | 3 ms in 9 | 6 ms in 18 | 5 ms in 10 |
| --- | --- | --- | --- |
| `8ef3c33` | 61 | 62 | 66 |
| writers of their own, and a loop that sleeps while it waits for a helper | 20.4 | 22.3 | |
| now, also without BBR | 17.5 | 18.2 | 21.8 |

In the first row it ended only with the load, which lasted 70 s; in the others 50 s was enough. There were three causes.

- The loop, in real time by then, spun while it waited for a starved helper, up to 230,000 turns a second, and so starved it further. The link carried
  less than the live log.
- That led to 64 MB of backlog, and a new start: 4, 12 and 27 times.
- The pacer took every late acknowledgement for a queue of its own making, and used a quarter to a half of the spare room. Now it
  shrinks only when *every* batch has been late for 50 ms. In its unit test, with a mate that reads for 4 ms in 24, it had used 36%, and uses over 80%.

The last change broke another test: on a thin link the queue rose to 19 ms. The old pacer had overshot downwards, and so had happened to see an empty
link. The new one took its first batch, 10 ms long, for the least delay. So the first batch is now small.

We cannot show that the original run failed for these reasons, because its logs were not kept. It fits: a slow host, and a link that was half used.

The pacer had one more way to stay at its least window, which we found by reading: it never forgot the least delay. A path that became 4 ms
longer, as when the link falls back on another network, would have got 32 KB a round trip for good. In a unit test that was 3% of the spare room.
Forgetting whenever the window is at its least built a queue of 57 ms on a nearly full link. So it forgets only a delay that neither falls nor rises meanwhile.
