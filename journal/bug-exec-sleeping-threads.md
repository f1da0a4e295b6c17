# A thread that sleeps over a message loses it, or has hundreds set aside

[Receipts](exec-receipts.md) have replaced what this entry decides about which messages are finished, set aside or forwarded again.

Found by an independent test of `hitless exec`. Status: the loss is [mended](exec-unanswered-reads.md). More is still set aside than was held.

**To reproduce.** Run each server below under `hitless exec` with three associations and 500 messages/s in all. Kill it six times, about 0.2 s apart, and compare the answers with `hitless exec aside export`.

| server | sent | set aside | of those, answered | lost |
| --- | --- | --- | --- | --- |
| Readers queue. Four workers append to a file and answer. | 586 | 3 | 0 | 0 |
| The same, but a worker first sleeps for 3 ms. | 625 | 1 | 0 | 61 |
| Readers queue. Four workers ask a TCP server that takes 2 ms, and answer. | 564 | 360 | 313 | 0 |
| Each reader sleeps for 4 ms and answers. | 578 | 400 | 386 | 0 |

**A worker that sleeps is taken to rest,** since only the thread that has read a message is known to work on it. The successors logged exactly 61 reads without an answer, so the loss is reported. But the messages cannot be had back,
though docs/exec.md says that a program with "a thread that sleeps over a message" has them set aside.

**A server that is always waiting for something never rests,** so a death sets aside all that it has read in up to a second, and not the "one to three" of docs/exec.md. Most of those were answered, and the list does not say which.
To feed them all back would repeat those.

**A sleeper that was seen too late.** On starved cores, `test_a_signaling_request_is_set_aside*[loop]` failed in 2 of 30 runs: a restart cut an answer, and its request was only retained.
A trace showed a review before the first rest, which met the thread running and let go of its batch. A rest beside a sleeper now takes that batch back (`BalanceTest.ASleeperThatAReviewHasMissed*`).
