# Aborts of associations with full queues ended other peers' calls

Found by the outside test of the limits (limits-2).

**How it showed.** 400 associations had 2 MB each queued, and ended at once. One turn took 1.1 s on each machine, healthy peers with carrier timers lost their calls, and their messages then waited up to 24 s behind 2.6 million notices.

**Cause.** The one small fact `Closed` made a notice of each queued send, which took over 2 ms. Neither ABORT packets nor the application's aborts were paced. And nothing could overtake a notice.

**Fix.**

- The queue moves whole into the mailbox (`mailbox::ReturnedQueue`), and its notices are made 64 at a time when they are first read. The state means the same as before, so it needs no new format.
- An end can still be costly. It delivers what waited behind a hole, and a follower that is amid a snapshot must be given the whole queue first. That may be the standby's WAL, of which the primary knows nothing. So `sctp::WorkPace` allows one full queue in 6 ms. A peer's ABORT and the cookie of a restart wait in [`node::CostlyPackets`](bug-holes-fill-at-once.md).
- An application's abort that must wait is recorded as `AbortOrdered`, from format 3.1 on. The association then takes no sends, a successor finishes the job, and the requests behind it go on.
- Other deliveries [overtake the notices](overtaking-in-one-pass.md).

**What we considered.** The notices could stay outside the numbered queue, and enter it as the application reads. Nothing would then have to overtake. But the `Down` would wait outside too, and the `Up` of a peer that has restarted must follow it. Snapshots, spools and the roll call would each have needed the new state.
Leaving the application's requests unread until its aborts were done needs no new fact, but holds its answers to healthy peers up for as long: 13 s at the full size.

**Measured,** on a busy machine, with two cores for each gateway.

| case | calls lost of 40 | longest wait | longest turn |
| --- | --- | --- | --- |
| 3.0.0, 400 associations, as reported | 9 to 20 | 7 to 24 s | 1,100 ms |
| 400, by the peers | 0 | 0.7 s | 18 ms |
| 800, by the application | 0 | 0.3 s | 15 ms |
| 2,000, by the application, with a power cut | 0 | 0.5 s | 20 ms |
| 2,000 whose peers restart | 0 | 1.2 s | 26 ms |
| 400 with messages of 32 bytes, by the application | 0 | 0.9 s | 29 ms |
| 2,000 with 1.7 MB each behind a hole, by the peers | 0 | 2.3 s | 33 ms |

The longest turns were about as long before the aborts.
At the rated load, the primary took 18.2, 19.5 and 26.1 µs for a message each way, and 3.0.0 took 17.9, 18.7 and 23.6 µs in alternate runs. That covers all the mends of the limits. Only 3.0.0 was optimised as a whole.

A gateway sometimes kept 3 to 9 GB for over 10 s after it had drained. `HugePages` let the allocator give memory back only between its passes, which take long over gigabytes. It now decides twice a second. In the five runs since that drained, memory was back under 300 MiB; no quick test shows it.

**Cost.** The last of 2,000 full associations ends 13 s after the first. Empty ones are aborted at 50,000 a second. Beside a mate of 3.0.0 the application's aborts are not paced, and nothing overtakes.

**What is left.** One end is not cut into slices if it must restate its queue or deliver stranded messages. The first grows with `send_buffer`, and the second is bounded by 8,192 chunks. Timeouts [have been paced since](bug-timeouts-stop-the-loop.md).

**Tests.** `LongQueues.*`, `BehindNotices.*` and `ReturnedQueue.*`.

**Run again** on 3.1.0's later code, with two cores for each gateway.

| script | result |
| --- | --- |
| `full_size.py held fill --power-cut 2` | No call was lost, and the longest wait was 0.7 s. Turns took up to 15 ms. Memory was back at 166 and 204 MiB. |
| `full_size.py sends abort --power-cut 4`, twice | Both passed, and only the second's figures were kept. The longest wait was 0.5 s, and turns took up to 32 ms. Memory was back at 150 and 160 MiB. |
| limits-2 with 800 associations, twice its size | No call was lost, and the longest wait was 0.3 s. Turns took up to 18 ms. |
| limits-1 with disks of 1 GiB, twice its size, for 60 s | It passed. |
| `status_request_holds_up_the_exit.py` | Four exits took 0.15 to 0.20 s, and no association ended. |
