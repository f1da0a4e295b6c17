# `hitless exec`: an answer finished a message that the program still had

[Receipts](exec-receipts.md) have replaced what this entry decides about which messages are finished, set aside or forwarded again.

**Mended.** A message stays unfinished while a thread, or a helper behind a queue or a pipe, has it in hand.

**Found by** the outside test of `hitless exec`, whose programs keep a store of their own.

| program | end | lost before | now |
| --- | --- | --- | --- |
| `--one-way`, with a queue and a worker | planned restart | 1,190 of 3,000 | 0 |
| answers at once, stores from a queue | planned restart | 395 of 600 | 0 |
| `--one-way`, reads a batch and stores it slowly | planned restart | 23 of 60 | 0 |
| answers a batch, then stores it | 5 kills | 145 | 0 |
| prints through `cat`, then answers | 30 kills | 68 | 0 |
| Diameter: answers, then records | 30 kills | 9 | 0 |

**Cause.** Where no rest came, a read was finished by its answer. Only a socket's last read was spared, and at most one batch or 1,024 reads behind a sleeping thread. A Diameter request was finished by the very commit that its record waited for.

**Fix.** `Hands` has two rules, which hold for every protocol. The library notes the batch that each thread has read since it last polled or made a receive that may block.
And when more threads wait in the fence than are at work, the program has helpers. While one of those has effects or sleeps, all reads since the program was last idle are in hand, up to 16,384.

A Go collector with a channel lost 40 of 100 at a restart, since a goroutine that waits cannot be seen. Once such a program has shown a helper, all its effects pass through the fence, and it counts as idle only after 500 ms without one.
A helper that has had no effect yet shows no sign. Its queue is only [retained](bug-exec-inference-destroys.md).

**A wrong guess.** At first every batch was in hand. Erlang's scheduler reads without blocking and then sleeps on a futex, so an echo server once had all its 200 answered messages set aside. A batch now counts only in a program that has had an effect.

**What we did not do.** To stop feeding at that bound would stall a sound program whose new heartbeat thread passes for a sleeper. To hold every read behind any sleeper would set aside far more for Java's and Erlang's timers, so the second rule asks for an effect.

**Cost.** More messages that were done are set aside: 1,039 in the 30 kills of the program with `cat`. A receive by a thread that is at work costs one `fcntl` more, unless it has `MSG_DONTWAIT`.

**Tests.** `tests/exec_pair/test_in_hand.py`, and `test_a_request_that_is_answered_and_not_yet_recorded_is_set_aside`.
