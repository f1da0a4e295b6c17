# A program that outran its sidecar exceeded the reserve, and its death aborted a slow peer

Found by `test_a_death_does_not_abort_a_peer_that_has_stopped_reading`, which failed once on a host with a load of 50. Status: mended, at the second attempt.

**How it showed.** The program had been let write 214 KB with a `send_buffer` of 64 KiB. The last 13 writes found no room at its death, and the association was aborted. All were set aside.

**Cause.** The reserve is sure to take [a step and one credit](bug-exec-small-send-buffer.md). But the sidecar set the credit back to full for each write that it collected, though later writes were still on their way and had spent from it. A program that was faster than its sidecar, but too slow to use a whole credit between two such grants, was never stopped. The same holds for any size of buffer.

**Fix.** Only the credit of collected writes comes back. A full grant is left for when the program asks, or its socket is released.

**Why that was once undone.** With it (75c4dc31), `test_planned_restarts_lose_no_answer_that_waits_for_a_slow_peer` failed 5 times in 12. The first program read 43 messages of 50,000 bytes in place of 24, and a planned restart shut the association down.

**The second bug, which it had uncovered.** The reserve has two uses: it takes the last step, and the rest of the answer that a planned restart interrupts. But a step could take all of it, whenever the queue was just short of full as the step began.
A log of the commits showed the batches doubling from 3: 3, 6, 12. That left the queue at 21 messages, just under its 1 MiB, and the next step wrote 22. The first fix had only moved the batches' sizes onto that edge. With one large batch the old code fails every time.
A step and its credit may now bring the queue to one and a half buffers, and no further. The library tells the queue's length for that.

**Rejected.** To keep steps out of the reserve altogether, or to halve them. Either would cut steps into parts for a peer that reads well, and a step in parts cannot be undone.

**What failed.** Three tries to reproduce it showed nothing, because the library that was to slow the sidecar looked for the wrong name of its process. With a sidecar that takes 1 ms for each write, and a program that takes 0.2 ms, it showed 4 times in 4.

**Cost.** A program can be at most one credit, 64 KiB, ahead of its sidecar on one association. Behind a queue that is over half full, a step is committed in parts sooner.

**Tests.** `test_its_death_does_not_abort_a_peer_that_has_stopped_reading` and `test_a_large_batch_leaves_room_for_the_answer_that_a_planned_restart_interrupts`.
