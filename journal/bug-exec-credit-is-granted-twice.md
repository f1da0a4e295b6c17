# A program that outran its sidecar exceeded the reserve, and its death aborted a slow peer

Found by `test_a_death_does_not_abort_a_peer_that_has_stopped_reading`, which failed once on a host with a load of 50. Status: **open**; its fix was undone.

**How it showed.** The program had been let write 214 KB with a `send_buffer` of 64 KiB. The last 13 writes found no room at its death, and the association was aborted. All were set aside.

**Cause.** The reserve is sure to take [a step and one credit](bug-exec-small-send-buffer.md). But the sidecar set the credit back to full for each write that it collected, though later writes were still on their way and had spent from it. A program that was faster than its sidecar, but too slow to use a whole credit between two such grants, was never stopped. The same holds for any size of buffer.

**The fix that was undone** (75c4dc31). Only the credit of collected writes came back. A full grant was left for when the program asks, or its socket is released.
With it, a planned restart shut a slow peer's association down. `test_planned_restarts_lose_no_answer_that_waits_for_a_slow_peer` failed 5 times in 12 on a loaded host, and never in 12 without the fix.
The first program then read 43 messages of 50,000 bytes in place of 24, which used the reserve up. We did not find out why. A planned restart is commoner than the death of so fast a writer, so the old bug is the lesser.

**What failed.** Three tries to reproduce it showed nothing, because the library that was to slow the sidecar looked for the wrong name of its process. With a sidecar that takes 1 ms for each write, and a program that takes 0.2 ms, it showed 4 times in 4.

**Test.** `test_its_death_does_not_abort_a_peer_that_has_stopped_reading` in `tests/exec_pair/test_slow_sidecar.py`, which is expected to fail. The test that found it can still fail by this bug on a loaded host.
