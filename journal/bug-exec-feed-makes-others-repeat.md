# `hitless exec`: an unsent message that was fed back made others repeat

**Found by** the outside test of `hitless exec`. After `hitless mailbox feed` amid a backlog, and a planned restart, 11 of 200 messages were answered twice.

**Cause.** An event without a record was entered only once the socket was empty, and so behind later reads. The commit then consumed only through its lower number.

**Fix.** Such an event is entered before the first later read. The unsent message itself waits until the earlier ones are read, so that one commit sends and consumes it. It also no longer counts as the program's answer to a read.

**Test.** `test_an_unsent_message_that_is_fed_back_amid_a_backlog_makes_none_repeat`.
