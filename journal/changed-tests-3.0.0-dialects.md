# Tests that changed with the Reset and the replays

| test | what it demanded | what it demands now | why that is as strict |
| --- | --- | --- | --- |
| `test_ng_setup_is_replayed_before_any_data*`, `test_a_successor_that_connects_is_given*` and `test_a_program_that_is_still_at_work*` in `tests/exec/test_succession.py`; both `test_a_nodes_second_ngap_association*`; `test_an_ngap_server_answers_each_message_once*`; the NGAP run of `drill/exec_bench` | The peer sees nothing of a succession. | The same, of a successor with `--on-succession keep`. | Only that option is added. The default now tells the peer, and `test_resets.py` checks it. |
| `test_a_diameter_successors_watchdogs_keep_the_state*` | Watchdogs keep the old Origin-State-Id. | The same with `keep`. | `test_a_diameter_peer_is_shown_the_new_state*` checks the default, for a relay and for a server. |
| `test_a_successor_is_given_the_opening_of_any_signaling_protocol`, an expected failure | SUA's and S1AP's openings are replayed. | It is deleted. | In `test_resets.py` S1AP's is replayed, and the SUA peer is shut down and gives its opening to the successor anew. |
| `Recognition.GoesByPayloadProtocol*` | Diameter under DTLS is no protocol. | It is one that cannot be replayed. | It is still not taken for Diameter. |
| `FenceTest` | Output is in the file when `Finish` returns. | It is there after `FlushStandardError`. | The bytes that it expects are the same. The sidecar flushes at its end. |
| `test_stream_sequence_numbers_go_on_for_a_successor`, an expected failure | A successor's first message has the next number. | `test_sequence_numbers.py` demands that. | It does so for two streams, three kinds of end and three programs in a row. |
| `test_epoll_reports_a_refused_connect_as_an_error`, an expected failure | `EPOLLERR` until the error is taken | The same, as a case of `test_poll_reports_a_refused_connect_as_an_error`. | It has the same program and assertion, and must pass. |
| `test_a_context_that_another_asp_has_left_keeps_its_route` | It was an expected failure. | It must pass. | Only the mark is gone. |
