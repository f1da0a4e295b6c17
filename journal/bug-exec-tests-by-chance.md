# Tests of `hitless exec` that skipped themselves or failed by chance

Found in the logs of `make test` (K86, K87, K89). None of these was a bug of the product.

| test | cause | now |
| --- | --- | --- |
| `test_a_request_that_a_handover_withholds_outlasts_a_shutdown_for_reading` | The kill raced with the end of the handover, so either order was played. | Each order is a case. In the second the program never rests, so the handover cannot end first. |
| `test_all_that_was_unread_reaches_the_successor*` | A receive that had to wait for its message was a rest, which left an earlier read among the copies. The test expects both to be set aside. | The later receives do not wait. The assertions are unchanged. |
| three tests of `test_commits.py`, and one of `test_reads.py` | Each needs its case to come about within a time, such as the 100 ms for which output waits. If it had not, the test skipped itself. | It raises `NotStaged`, and is staged anew with a fresh application. After twenty attempts it fails. A case that was judged is never run again. |

One case of `shapes_of_diameter` once timed out in its first connect, while the programs were being linked anew under it. Linking under a run does that: two cases failed just so when we did it again, and their logs said that `libhitless.so.2` had an invalid ELF header.
