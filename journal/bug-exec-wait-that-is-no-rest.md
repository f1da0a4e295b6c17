# A poll that did not wait finished the messages in hand

Found by the outside test of `hitless exec` (exec-2, exec-2b).

**How it showed.** A collector under `rest` drained its socket with `select(..., 0)`, and then stored the batch over TCP. Ten kills lost 17 messages. So did a wait for the store in an epoll that had no SCTP socket.

**Cause.** Any poll that named an SCTP socket, and any epoll at all, ended the thread's work. Whatever the thread slept on next passed for a rest.

**Fix.** Where a rest is the receipt, a wait ends the work only if it can sleep and watches one of our sockets for input. The work goes on if the wait returns for something else before the program has been seen at rest.
Each epoll has a witness: one of our sockets that it watches. When that one leaves, `/proc/self/fdinfo` names another, so copies of an epoll and sockets in several need no rule of their own.

**Rejected.**
- The same rule under every contract. Erlang reads in one thread and sleeps in another, so it would never rest. Under the others a rest only chooses when to commit.
- To go on with the work after every wait. A thread of a pool that polls, reads the end of its association and goes back to the pool would stay at work for good.
- A count of our sockets for each epoll. A close takes a socket out of an epoll with no call to show it.

**Cost.** Under `rest`, one `getsockopt` for each `epoll_wait` after a read, and one for each ready descriptor. A program that only polls without a time never rests.

**Tests.** `test_a_wait_that_is_not_for_the_next_message_finishes_none` and `test_a_wait_for_the_next_message_finishes_the_last`. `test_a_program_that_waits_again_has_finished` waited in an empty epoll, and now watches its socket.
