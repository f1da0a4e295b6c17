# Under `rest`, a Go program with several readers lost the messages in hand

Found by the outside test of the connectors (connectors-5).

**How it showed.** Four goroutines read one association, and each stored its own message. Five kills lost ten of ten.

**Cause.** The agent kept one mark of work for each socket. Any attempt to receive cleared it, even the retry for an idle goroutine.

**First fixes, since replaced.** There was a mark for each message, and each new receive took one away, unless an earlier receive had come back empty. That guessed who was calling. The outside test of it (programs-4) lost a message whose goroutine had started the next reader. A close took all of a socket's marks away too.

**Fix.** Under `rest`, each receive and accept names its goroutine, and only that one's mark goes (`exec/agent/readers.h`). A goroutine may also end without coming back, as one does that reads, answers and closes. So once its socket is closed or has another reader, the agent asks the program whether it still lives.

Go tells both only through `runtime.Stack`. To read the runtime's own record of a goroutine would be cheaper, but needs assembly and offsets that change with the version. A profiler's label is inherited by the very reader that must be told apart.

**Cost.** Only under `rest`: a stack trace for each receive. While there are suspects the program is also stopped to list its goroutines, for at most 5% of the time, and a rest can come up to 0.3 s late. A program must be built anew after `replace.go`, or it fares as under 3.0.0.

**Tests.** `test_a_goroutine_that_waits_finishes_no_message_of_another`, `test_a_goroutine_that_leaves_its_socket_is_at_work_until_it_ends`.
