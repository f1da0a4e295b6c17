# `hitless exec`: a replayed request killed every successor

**Found by** the outside test of the connectors. A Go AMF logged a truncated NG Setup and panicked. So did twelve of twelve successors, and no other peer was served.

**Cause.** The log line had committed the request into the transcript, unanswered. A replayed message is no read, so no death counted against it.

**Fix.** When a program fails, and its last read of an association was a replayed one, the peer's unanswered requests leave that transcript. The message itself was in doubt already, and is then set aside.
Answered steps stay, since they have not killed the program that answered them. To count deaths against those would let a bad upgrade abort sound associations.

**Test.** `test_an_opening_request_that_kills_is_not_replayed_for_ever`.
