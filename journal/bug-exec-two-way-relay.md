# A planned restart lost the last answers of a Diameter relay with requests both ways

Review: B47. Status: mended.

**How it showed.** The relay never ran dry. The answers that were open when half of `--finish-within` was up went to its successor, which dropped them.

**Cause.** An association is consumed in its order, so the relay was given each answer together with the requests before it. It relayed those, and needed more answers.

**Fix.** After SIGTERM it is given only answers, which pass the requests. What is in a socket already is taken back behind the next message, which the program may have polled. The association's checkpoint says up to which event the answers have been read, in the same commit as the writes that follow from them.
A successor passes over those, and reads the rest in order.

**Tests.** `test_a_planned_restart_loses_no_answer_of_a_relay_with_requests_both_ways`, `test_an_answer_that_has_passed_a_request_is_read_once_and_so_is_the_request`,
`..._gives_a_relay_its_answers_and_not_its_backlog`, `test_a_relay_with_requests_both_ways_loses_and_repeats_nothing_at_its_restarts`.

**Cost.** Each program reads in stream order, but the predecessor may read an answer that was sent after a request which the successor reads. Diameter expects no order (RFC 6733, 2.1.1), and no other protocol is touched.
The order cannot be kept as well: if a new request lies before every answer, then whenever the relay stops, one that it has relayed is open.
A checkpoint has 8 bytes more. A successor under 1.0.0 ignores them, and reads those answers again.

**Failed attempt.** At first a socket's backlog was left to the relay. An overloaded one needed up to 9 s for it, and once lost 15 answers.

**Limits.** A backlog that holds a notification or an end is not taken back. An answer is still the successor's if it comes later than half of `--finish-within`, after a stuck peer has ended that half early, or behind requests that fill the receive window.
