# `hitless exec`: a message that was answered on a peek was answered twice

**Found by** the outside test of `hitless exec`, with a program that crashed between its send and the final read.

**Cause.** A death undid a step only if that had a whole read. So the answer was committed, and the message stayed unread.

**Fix.** At a failing end, a message that was begun or peeked at is taken as read. The step is then undone, or the message set aside.

**Test.** `test_a_message_that_was_answered_on_a_peek_is_not_answered_again`.
