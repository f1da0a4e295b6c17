# Under `rest`, a Go program with several readers lost the messages in hand

Found by the outside test of the connectors (connectors-5).

**How it showed.** Four goroutines read one association, and each stored its own message. Five kills lost ten of ten.

**Cause.** The agent kept one mark of work for each socket. Any attempt to receive cleared it, even the retry for an idle goroutine.

**Fix.** There is a mark for each message that is handed out, and only a new receive takes one away.

**What is left.** The agent cannot see a goroutine end, so a close takes all of that socket's marks away. To keep them would leave every server that reads, answers and closes without a rest. The manual says so.

**Cost.** None.

**Test.** `test_a_goroutine_that_waits_does_not_finish_the_message_of_another`.
