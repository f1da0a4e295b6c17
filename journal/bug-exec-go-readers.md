# Under `rest`, a Go program with several readers lost the messages in hand

Found by the outside test of the connectors (connectors-5).

**How it showed.** Four goroutines read one association, and each stored its own message. Five kills lost ten of ten.

**Cause.** The agent kept one mark of work for each socket. Any attempt to receive cleared it, even the retry for an idle goroutine.

**Fix.** There is a mark for each message that is handed out, and only a new receive takes one away. A receive that has brought no message, as at a timeout, is counted, and the next new one is put down to it. The test of the first fix found that case (programs-4).

**What is left.** The agent cannot see a goroutine end, so a close takes all of that socket's marks away. To keep them would leave every server that reads, answers and closes without a rest. Nor can it tell a goroutine that has just been started from one that has come back, so a new reader takes a mark away too. The manual says both.

**Cost.** None.

**Test.** `test_a_goroutine_that_waits_finishes_no_message_of_another`.
