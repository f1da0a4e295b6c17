# A Diameter request got the answer to another subscriber's

Found by the outside test of the connectors (connectors-1). Status: mended.

**How it showed.** A relay died with requests open. Its replacement used the same hop-by-hop identifiers, and 9 of 11 requests got another's answer.

**Cause.** Those identifiers are unique only on one connection, and the successor takes an inherited one for new.

**Fix.** `OwnRequests` notes the successor's requests. An answer is delivered only if it has both identifiers and the Session-Id of one of them, and is otherwise listed. With `keep`, only an answer that the program would mistake is held back.

**What failed.** At first the proxy kept the requests only in memory, and a test of the fix brought the bug back with a switchover (pools-6). It then kept them in its table for 120 s after a move, so a later answer passed if a takeover had come between. That timer has gone. To change the successor's identifiers on the wire needs no table. It was not built, since a relay's forwards are followed by them, and a program with `keep` may await its predecessor's answers.

**Tests.** `test_a_successor_is_not_given_the_answer_to_its_predecessors_request`, `DiameterSuccessions.AnswerToAFormerBackendIsKeptFromTheNextThoughATakeoverComesBetween`, and `*AfterMinutesAndATakeover`, which failed with the timer.

**Cost.** One entry in memory for each open request of an inherited connection. From a move until the peer's association ends, the proxy also keeps them in its table, at two changes for each of the backend's requests. A pool keeps at most 262,144. The peer whose request is one too many is then guarded only until the next takeover.
