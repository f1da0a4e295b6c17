# `hitless exec`: a stopped program and its successor both acted on a Diameter request

**Found by** the outside test of `hitless exec`. An accounting server wrote its open records at `SIGTERM`, and its successor was given the same requests: 100 of 100 were recorded twice.

**Cause.** The last commit left the requests open and declared all safe, so the old program's effects passed the fence. A deposed twin's did too.

**Fix.** A program with open requests gets its signal while the sidecar is still the owner. Any effect until its end is first committed, which sets the requests aside. In a deposed twin, an effect ends the program.
A twin is free again once it is the owner and 30 s have passed.

| other way | what is wrong with it |
| --- | --- |
| Refuse every effect after the handover. | A program that flushes the records of answered requests at its stop would lose those. |
| Set all open requests aside at a restart. | A relay's clients would get no answer. |

**What the first fix broke.** It waited only 250 ms, and so killed a server that flushed 100 answered records after 0.4 s. And only a tick freed the twin, which came after its first effect as the owner.

**Cost.** A twin takes over up to `--stop-within` later from a program that has open requests, and one that waits for its peers' goodbyes is then killed. A twin that takes over within 30 s of its deposition is ended at its first effect.

**Tests.** `test_a_request_that_is_recorded_at_the_stop_is_not_recorded_again` and `test_a_deposed_twin_does_not_record_a_request_that_its_successor_has_had`.
