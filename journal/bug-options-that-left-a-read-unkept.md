# Two sets of options left a read with neither a receipt nor a list

Found by the attack on [the receipts](breaking-the-receipts.md), and at first only put in the manual (K6). Status: mended.

**How it showed.** A program ran with `--on-succession reset` and its successor with `keep`. The first one's reads about UEs had needed no receipt, and no Reset came. And under `answer` with `--retain-for 0`, a message without a key was counted and not kept.

**Cause.** Each read was excused by something that another option could take away.

**Fix.** The first such read about a UE is noted in the checkpoint, and binds the successor to a Reset. From the first message without a key on, copies are kept for the default time, and the log says so.

**Tests.** `test_a_successor_that_keeps_sends_the_reset_that_its_predecessor_has_counted_on`, `test_under_answer_a_message_without_a_key_has_a_copy_in_spite_of_retain_for_0`.

**Cost.** A change from `reset` to `keep` takes effect one restart later.
