# A wrapper that outlived its program cost the unread messages

Review: B44. Status: partly mended.

**How it showed.** A script ran the program without `exec`, and lived on for more than 250 ms after it. The associations were aborted, and their unread messages discarded.

**Cause.** A socket that goes with its process counts as closed while the rest of the program lives. That is right for a server with a child for each association, where Linux also aborts and discards.

**Fix.** Such a server still has its listening socket. If all sockets have gone together, their associations still end, but no message of theirs is consumed, and the next `hitless exec` hands them on.

**Tests.** `test_what_a_program_had_not_read_survives_a_wrapper_that_lingers`, and `test_what_a_servers_child_leaves_unread_goes_as_on_linux` for the other side.

**Cost.** Those messages stay in the gateway until the wrapper ends. A script that runs one program after another leaves up to 32 MiB so, and the rest is discarded and counted.

**What remains.** The peers see their associations end. To keep them up would hang the peers of a program that is simply done with its sockets.
`test_the_associations_survive_a_wrapper_that_lingers` is expected to fail.
