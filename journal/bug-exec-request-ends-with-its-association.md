# `hitless exec`: an open Diameter request was dropped when its association ended

**Found by** the outside test of `hitless exec`. The request of a child that crashed was lost. When the peers closed and the program was then killed, 100 of 100 were.

**Cause.** No answer can name such a request any more, so it became a message that needs no answer, and the next rest finished it. So did one that was read after the end.

**Fix.** It now takes a place in the count of reads and writes, like a message of any other protocol, and the program's failed send pays for it. If its socket went with a process, it is set aside at once.
The same oversight kept open requests out of the last copies that are saved when the pair loses its state. That was found by reading, and has no test of its own.

**Tests.** `test_an_open_request_outlasts_its_association` and `test_the_request_of_a_child_that_dies_is_set_aside`.
