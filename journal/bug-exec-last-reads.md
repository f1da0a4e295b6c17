# What a program had read, and not acted on, is lost with it

Review: B47. Status: open.

**A program that is killed** loses the messages that it held. Two runs can make the same socket calls, one having charged an account for its last message and the other not. The sidecar must treat both alike,
so it either loses the message in one or repeats it in the other. To give the last read again would also kill each successor with the message that killed the first. It was not built.

**A planned restart** cannot see a request that an event loop has put by, for a database or for the far side of a Diameter relay: such a program makes the same calls as one that is idle.
`--rest-for` gives it time, but a relay that is given no answers cannot use that.

**An answer to a peer that is stuck** is cut short by a planned restart once the gateway holds two send buffers for it. The `send` fails, and the successor counts the read. The program's answer has no bound,
and the gateway's memory and the restart's time have one.

Only a commit mends these, and [the library](../docs/writing-an-application.md) has one.

**Tests,** expected to fail: `test_what_a_program_had_just_read_when_it_was_killed_is_not_lost`, `test_a_planned_restart_loses_no_request_that_an_event_loop_has_put_by`,
`test_a_planned_restart_loses_no_answer_to_a_peer_that_is_stuck`.
