# A program that outran its sidecar exceeded the reserve, and its death aborted a slow peer

Found by `test_a_death_does_not_abort_a_peer_that_has_stopped_reading`, which failed once on a host with a load of 50. Status: mended.

**How it showed.** The program had been let write 214 KB with a `send_buffer` of 64 KiB. The last 13 writes found no room at its death, and the association was aborted. All were set aside.

**Cause.** The reserve is sure to take [a step and one credit](bug-exec-small-send-buffer.md). But the sidecar set the credit back to full for each write that it collected, though later writes were still on their way and had spent from it. A program that was faster than its sidecar, but too slow to use a whole credit between two such grants, was never stopped. The same holds for any size of buffer.

**Fix.** Only the credit of collected writes comes back. A full grant is left for when the program asks, or its socket is released.

**What failed.** Three tries to reproduce it showed nothing, because the library that was to slow the sidecar looked for the wrong name of its process. With a sidecar that takes 1 ms for each write, and a program that takes 0.2 ms, it showed 4 times in 4.

**Cost.** A program can be at most one credit, 64 KiB, ahead of its sidecar on one association, as was always meant.

**Test.** `test_its_death_does_not_abort_a_peer_that_has_stopped_reading` in `tests/exec_pair/test_slow_sidecar.py`.
