# A wrapper that outlives its program costs the unread messages

Review: B44. Status: open.

A socket that goes with its process counts as closed if the rest of the program is still there 250 ms later. That is right for a server with a child for each association, where Linux
also aborts and discards. It is wrong for a script that runs the program without `exec` and then lingers, and the sidecar cannot tell the two apart.

The fix left to try is to abort the association but leave its messages unconsumed, for a successor. A server that lives for months would then need a limit on those.

**Test,** expected to fail: `test_what_a_program_had_not_read_survives_a_wrapper_that_lingers`.
