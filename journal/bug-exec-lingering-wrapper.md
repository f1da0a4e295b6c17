# A wrapper that outlived its program cost the associations

Review: B44. Found by an outside review. Status: mended.

**How it showed.** A script ran the program without `exec`, and lived on for more than 250 ms after it. The associations were aborted, and their unread messages discarded.

**Cause.** A socket that goes with its process counts as closed while the rest of the program lives. That is right for a server with a child for each association, where Linux also aborts and discards.

**Fix.** Such a server still has its listening socket. If all sockets have gone, and so has the last process to make a call on each, the program has ended, whatever else lives. The sidecar hands over,
and attaches anew when a process next asks for a socket. If a caller lives on, the associations end, but their unread messages wait for the next `hitless exec`, up to 32 MiB.

**Tests.** `test_the_associations_survive_a_wrapper_that_lingers`, `test_the_next_program_of_a_wrapper_inherits_the_associations`, `test_what_a_program_had_not_read_survives_a_wrapper_that_lingers`,
`test_what_a_child_had_not_read_survives_though_its_parent_had_used_the_socket`, and `test_what_a_servers_child_leaves_unread_goes_as_on_linux` for the other side.

**Cost.** The peers of a script's program that exits without `close` see no end, just as without the script. `--close-on-exit` gives them one. With `--cold-standby` the wrapper is stopped.

**What failed.** At first only the messages were kept, for fear of hanging those peers.

Attacked: it held. A wrapper, alone and as twins, ran a program that ended after every few of 300 messages, with either style of socket. All came back once and in order. The mutant was caught.
