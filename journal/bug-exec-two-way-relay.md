# A planned restart lost the last answers of a Diameter relay with requests both ways

Review: B47. Found by an outside review. Status: [mended](exec-diameter-forwards.md). The argument below that it could not be was wrong.

**How it showed.** The relay never ran dry. The answers that were open when half of `--finish-within` was up went to its successor, which dropped them.

**Cause.** An association is consumed in its order, so the relay was given each answer together with the requests before it. It relayed those, and needed more answers.

**Fix.** After SIGTERM it is given only answers, which pass the requests, also beside a stuck peer. What is in a socket already is taken back behind the next message, which the program may have polled, unless it holds a notification or an end.
The association's checkpoint says up to which event the answers have been read, in the same commit as the writes that follow from them. A successor passes over those, and reads the rest in order. It knows them by their bytes alone, whatever its `--replay`.
A socket that holds the answer to a disconnect is given all in order. If the program closes on another answer, the successor reads [what was kept from it](bug-exec-close-in-a-handover.md) and then the end.

**Tests.** `tests/exec_pair/test_diameter.py`, `test_a_planned_restart_loses_no_answer_of_a_relay_with_requests_both_ways`, `test_an_answer_that_has_passed_a_request_is_read_once_and_so_is_the_request`,
`..._gives_a_relay_its_answers_and_not_its_backlog`, `test_a_relay_with_requests_both_ways_loses_and_repeats_nothing_at_its_restarts`.

**Cost.** A checkpoint has 8 bytes more. A successor under 1.0.0 reads those answers again.

**Failed attempt.** At first a socket's backlog was left to the relay. An overloaded one needed up to 9 s for it, and once lost 15 answers.

**What remains cannot be mended.** The fix breaks the promise of stream order: the predecessor may read an answer that was sent after a request which the successor reads.
If a new request lies before every answer, then a relay that reads in order has one open whenever it stops. To refuse what it writes for that request loses a message too, and to give the request to both programs repeats one.
So one promise must go, and the lost answer is the worse. RFC 6733, 2.1.1 recommends to send all messages unordered, and warns only of the opening and of the disconnect.

An answer is still the successor's if it comes later than half of `--finish-within`, since it cannot be told from one that never comes. So is one behind a full window, since the requests before it could be any number.

Expected to fail: `test_an_answer_is_not_read_before_an_earlier_request_of_its_stream`, `test_a_planned_restart_loses_no_answer_that_is_held_up`.

Attacked: twice. A disconnect's answer passed a request, an answer passed a message that was half read at a peel-off, answers that had been taken back were not given again once no request was open, and a stuck peer stopped all answers.
A successor with another `--replay` read answers again, or skipped one that had not passed (`test_each_answer_is_read_once_though*`). A program that closed its socket on an answer lost the request which that had passed (`test_a_request_is_not_lost_if*`).
All are mended. Restarts with short reads, under overload and beside a takeover or a switchover, lost and repeated nothing. A kill during the restart repeated nothing.

**How it ended.** A request now stays unconsumed until it is answered, and a successor is given it again with the T flag ([output commit](exec-output-commit.md)). So no answer is lost, however late: `test_a_planned_restart_loses_no_answer_that_is_held_up` passes.
Answers still pass requests in a planned restart, and are counted as `answers_read_early`. Without that, each restart of a relay with requests both ways would repeat requests, and the argument above shows that one of the two must be.
