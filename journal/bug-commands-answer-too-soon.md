# `drain` refused, and `fleet reload` succeeded, a moment too soon

**Found by** the outside test of the operator's tools.

| how it showed | cause | fix |
| --- | --- | --- |
| The manual's upgrade stopped at the second `drain`, with "exposed", and passed 0.5 s later. | The paths to a machine that has returned count a moment after the pair is protected. | `drain` waits 2 s before it refuses a protected pair. |
| A change of key failed at its third step on an idle spare. | The spare answered, and read its files up to 1 s later, when they had been changed again. | It answers once it has read them. |

**Cost.** Such a refusal takes 2 s, and a reload up to 1 s for each idle spare.

**Tests.** `test_idle_spare_has_read_its_files_*` and `test_drain_follows_a_return_at_once`.
