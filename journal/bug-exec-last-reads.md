# What a program had read, and not acted on, is lost with it

Review: B47. Status: partly mended.

**How it showed.** A planned restart lost a request that an event loop had put by for more than 30 ms, the answers that a Diameter relay waited for, and the end of an answer to a stuck peer, whose stream then went on.

**Cause.** Silence counted as done, a program was given nothing more after SIGTERM, and a `send` that failed at the handover was the program's affair.

**Fix.** The sidecar counts reads against writes, and Diameter's requests against its answers. While any are open the program keeps all of `--finish-within`. In the first half of that a program with open
Diameter requests is [given answers](bug-exec-two-way-relay.md). An association that is still full at the end is shut down behind what was accepted,
as is one that fills in the overtime that follows. The program is not told, since it might close the socket and discard its successor's messages.

**Tests.** `test_a_planned_restart_gives_an_event_loop_its_time_...`, `..._gives_a_diameter_relay_the_answers_...`, `..._ends_the_association_of_a_stuck_peer_...`, `test_a_slow_peer_sees_no_hole_...`. `exec_relays` now allows no lost answer at a restart.

**Cost.** The restart of a program that does not answer everything takes 1 s and not 30 ms, and 1.5 s with a stuck or slow peer. That peer loses its association, and the answers to what the successor still reads from it.

**Failed attempt.** A peer that went on reading was spared unless a read was unanswered. But an event loop's first part counts as its answer, so a slow peer got 43 parts of 1,000 and then the successor's next answer. It was undone.

**Not taken.** To signal the program first and wait for its exit would pass its goodbyes to the peers.
To keep the whole answer for a stuck peer needs unbounded memory or time.

**What remains, and why.** In each case two programs make the same socket calls, so the sidecar must treat them alike. It loses the message in one, or repeats it in the other.

| case | the one | the other |
| --- | --- | --- |
| It is killed, or crashes, after a read. | has charged an account for the message | was about to |
| Its machine dies after a read. | likewise; and a read that the pair has not heard of yet is repeated | |
| A planned restart's time is up, and a read has had no answer. | has logged a message that needs none | would answer in a minute |
| It has written as much as it has read, and is silent. | is done | has sent something unasked, or half an answer, and would go on after `--rest-for` |
| It has read a message, and still writes to a full association when the time is up. That is shut down. | streams for ever after a greeting | is in the middle of a long answer |

To give the last read again would also kill each successor with the message that killed the first. Only a commit mends these, and [the library](../docs/writing-an-application.md) has one.

Expected to fail: `test_what_a_program_had_just_read_when_it_was_killed_is_not_lost`, `test_a_planned_restart_loses_no_request_that_an_event_loop_has_put_by`,
`test_a_planned_restart_keeps_the_association_of_a_peer_that_is_only_slower_than_the_program`.

By reading, an answer to a fast peer that outlasts `--finish-within` is cut short, and its association goes on. That has no test.

Attacked: twice. Restarts [waited in vain](bug-exec-restart-waits-in-vain.md), and a slow peer that had room just when the time was up saw a hole (4 runs of 20). Both are mended, and the failed attempt was undone.
The relay's loss was run, and has its test. The three mutants were caught.
