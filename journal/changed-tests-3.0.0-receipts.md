# Tests that changed with the receipts of `hitless exec`

[exec-receipts.md](exec-receipts.md) has the design. A test that demanded a guess now declares the contract that its program keeps, and demands the exact result. Files are in `tests/exec_pair` unless a folder is named.

| test | it demanded | it demands now | why that is as strict |
| --- | --- | --- | --- |
| `test_shapes*` | Each message is stored once or recoverable. | The same with no contract, and with each of the three. A kept contract must also give the exact list. | Cells were added. Only those with a kept contract send the last 20 messages after the first 40 have receipts. |
| `unanswered`: `each_message_is_answered_once_or_set_aside` | With no contract, each unanswered message is set aside. | It is in the list of `mailbox export`. `receipts`: `each_held_request_is_answered_once` demands every answer, and an empty list, under `answer`. | That list is now longer by design, and the old test did not bound it. |
| `unanswered`: `a_server_has_nothing_set_aside*`, `what_was_put_by_for_long*`, `an_exit_sets_aside_the_queue*` | Results of the guess. | The same results under `call`, `answer` and `rest`. | The assertions are unchanged. |
| `unanswered`: `few_are_set_aside*`, `threads_that_never_rest*` | Under 50, and at most twice the skipped ones. | None, and exactly the skipped ones. | Stricter. The log's count of maybe-lost reads is gone. |
| `unanswered`: `a_program_that_only_listens*` | All 1,101 are retained, and the log says that reads were written off. | All are retained, and the log names `--finished-by`. | Nothing is written off any more. |
| `in_hand`: `a_restart_sets_aside_the_whole_queue*` | The queue is among those set aside. | Under `call`, it is exactly those. | Stricter. Under `--one-way` a queue is now only retained, which the shapes check as a false contract. |
| `in_hand`: `a_batch_that_is_answered*`; `commits`: `an_exit_sets_aside_a_read*`; `requests`: `*_answered_and_not_yet_recorded*`; `last_copy`: `the_last_copies_leave*`; `other_calls`: `a_program_that_waits_again*` | Results of the guess. | The same under `rest`. | The assertions are unchanged. |
| `handover`: `*_put_by_for_long_is_set_aside`; `long_answers`: `a_signaling_request_is_set_aside*`; `spools`: both; `mailbox`: the three with a held request | A held request is set aside, as `unanswered` where a reason is named. | The same under `call`, as `in_doubt`. In `mailbox`, it reaches the file when the program dies, and no longer while that lives. | While the program lives the read is in the replicated table. |
| `handover`: the four with `--finish-within` of 20 s or more | The restart waits for the answer, and then ends. | The same under `answer`, with `--drain-for` of 10 ms in three. | Without a contract a restart now takes all of that time. |
| `reads`: `a_planned_restart_loses_no_request_that_an_event_loop_has_put_by` | It is answered once it is fed back. | Under `answer` it is answered unasked. | Stricter. `limits` has the case with no contract. |
| `registrations`: `an_stp_has_only_what_it_could_not_route*` | Exactly the ten are set aside. | Exactly those are in the list of `mailbox export`. | The same list, which now has copies too. |
| `runtimes`; `go`: `an_ngap_server*` | Some may be set aside. | Under `answer`, none is. | Stricter. |
| `go`: `the_queue_of_a_goroutine*` | The queue is set aside and retained. | It is in the list of `mailbox export`. | The list has all of it, but it raises no alarm: the guess of 500 ms is gone, and Go has no `call`. |
| `commits`, `requests`, `writes` (two), `exec/test_succession`: the deposed twins | A twin with a read in hand, or an undone send, lives on and does no harm. | It ends with 125, and does no harm. | The checks of the ledger and of the peer are unchanged. A new test has the twin that has read nothing. |
| `ends`: `a_deposed_twin_is_not_shown_an_end_of_file*` | It sees a reset. | The same, for a twin that has finished its read. | One that has not is ended. |
| `pieces`: `a_begun_message_that_a_write_has_followed*` | It can be fed back. | The same, with `--on-succession keep`. | S1AP without an opening is otherwise closed. |
| `exec/test_succession`: `all_that_was_unread*` | The unanswered reads are set aside. | They are counted as in doubt, and at most two are set aside. | They are in doubt among the copies. |
| `exec/relays.py` | A killed Diameter relay may repeat requests. | With the contracts, it repeats none. | Stricter. |
| Expected failures: `*_that_an_event_loop_has_put_by`, `*_for_a_timer_of_the_runtime`, `*_with_one_that_is_held`, the three with a hole in an answer, `*_of_a_busy_program[stream]`, `*_only_slower_than_the_program[none]`, `*_that_was_dialled` | The right result with no contract. | That result with a contract, in `reads`, `receipts` and `long_answers`. `limits` has what holds without one. | Without a contract no design can pass them (docs/failures.md). |
| Expected failures: `*_of_a_program_with_a_mapping`, `*_that_has_returned_outlasts_the_sidecar`, `*_stores_nothing_behind_its_successor`, `*_a_program_that_hangs[default]`, `*_keeps_its_unbound_links*` | What no design can give. | What still holds, in `limits`, `hung_program` and `links`. | The proofs are in docs/failures.md. |
| Expected failure: `*_that_no_request_has_caused` | A deposed twin with an open request lives on. | It is ended at once, and one whose requests are finished lives on. | No design can tell which effect a request has caused. |
| Expected failures: `*_behind_large_answers`, `*ChoosesAnotherServerRepeatsNothing`, `*AFirstLateAnswerFinishes*` | The right result. | They pass, in `commits`, `forwards_test` and `receipts`. | Mended. |
| `exec_sidecar/balance_test`, most of `reads_test`, two of `forwards_test` | The rules of the guess, of parking, and of superseded answers. | Deleted with those. `contract_test`, `uplink_test` and `forwards_test` have the new rules. | |
| `exec_sidecar/uplink_test` | A doubtful commit marks its reads. | It consumes them, and puts them into the table. | The order of the parts is checked as before. |
| `mutants/exec_sidecar.toml` | Twelve bugs of the guess. | Twelve of the receipts. | |
| `promises`: the scenarios `exec*` | With no contract, a death sets aside one answered message beside each unanswered one, and three for each thread with effects. | Under `call`, one for each thread. | Stricter for the programs with effects. For the others a thread may now die between its answer and its call, and unanswered messages excuse nothing. |
