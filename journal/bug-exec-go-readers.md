# Under `rest`, a Go program with several readers lost the messages in hand

Found by the outside test of the connectors (connectors-5).

**How it showed.** Four goroutines read one association, and each stored its own message. Five kills lost ten of ten.

**Cause.** The agent kept one mark of work for each socket. Any attempt to receive cleared it, even the retry for an idle goroutine.

**First fixes, since replaced.** There was a mark for each message, and each new receive took one away, unless an earlier receive had come back empty. That guessed who was calling. The outside test of it (programs-4) lost a message whose goroutine had started the next reader. A close took all of a socket's marks away too.

**Fix.** Under `rest`, each receive and accept names its goroutine, and only that one's mark goes (`exec/agent/readers.h`). A goroutine may also end without coming back, as one does that reads, answers and closes. So once its socket is closed or has another reader, the agent asks the program whether it still lives.

Go tells both only through `runtime.Stack`. The first version took a trace for each receive, which I had guessed at 5 us. It is about 20, under a lock of the runtime. So on x86-64 the number is read from the runtime's record of the goroutine, through three lines of assembly. Its place there changes with Go's version, and is found at the start by comparing eight goroutines' records with their traces.

| the NGAP server of `drill/exec_bench`, 2,000 in flight, on eight busy cores | messages/s | the program's us for each |
| --- | --- | --- |
| before | 37,300, 33,500, 29,700 | 20.2, 20.4, 21.6 |
| a trace for each receive, in turn with those | 23,300, 15,200, 15,300 | 40.8, 34.0, 31.4 |
| before, again | 18,300, 33,000, 19,400 | 16.4, 20.8, 18.2 |
| the record, in turn with those | 33,900, 16,200, 22,400 | 22.0, 19.5, 18.5 |

A profiler's label is inherited by the very reader that must be told apart. The address of a local variable will not do either, since a stack that has moved is given to the next goroutine.

**Cost.** Only under `rest`. While there are suspects the program is stopped to list its goroutines, for at most 5% of the time, and a rest can come up to 0.3 s late. Other processors pay for the trace. A program must be built anew after `replace.go`, or it fares as under 3.0.0.

**Tests.** `test_a_goroutine_that_waits_finishes_no_message_of_another`, `test_a_goroutine_that_leaves_its_socket_is_at_work_until_it_ends`.
