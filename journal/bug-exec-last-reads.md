# What a program had read, and not acted on, is lost with it

Review: B47. Found by an outside review. Status: partly mended.

**How it showed.** A planned restart lost a request that an event loop had put by for more than 30 ms, the answers that a Diameter relay waited for, and the end of a long answer, whose stream then went on.

**Cause.** Silence counted as done, a program was given nothing more after SIGTERM, and a `send` that failed at the handover was the program's affair.

**Fix.** The sidecar counts reads against writes, and Diameter's requests against its answers. While any are open the program keeps all of `--finish-within`, and a Diameter program is [given answers](bug-exec-two-way-relay.md).
A program that still has to write then gets half as long again. An association that is full in that overtime is shut down behind what was accepted. So is one that is written to in it, if the program has not
come to rest by its end, the protocol is no signaling one, and a thread is at work or the writes come once in `--rest-for`. The program is not told, since it might close the socket and discard its successor's messages.

**Tests.** `test_a_planned_restart_gives_an_event_loop_its_time_...`, `..._ends_the_association_of_a_stuck_peer_...`, `..._that_cuts_an_answer_keeps_the_other_associations`, `test_a_slow_peer_sees_no_hole_...`, `test_a_fast_peer_sees_no_hole_...`, `..._keeps_the_association_of_a_busy_program`.
`exec_relays` allows no lost answer at a restart.

**Cost.** The restart of a program that does not answer everything takes 1 s and not 30 ms, and 1.5 s if it is still writing. A peer that is cut off loses its association, and the answers to what the successor still reads from it.
That includes a healthy peer to which the program only streams.

**Failed attempt.** A peer that went on reading was spared unless a read was unanswered. But an event loop's first part counts as its answer, so a slow peer got 43 parts of 1,000 and then the successor's next answer. It was undone.

**Not taken.** To signal the program first and wait for its exit would pass its goodbyes to the peers. To keep the whole answer for a stuck peer needs unbounded memory or time.

**What remains cannot be mended.** In each case two programs make the same socket calls, for as long as any restart may wait. So the sidecar must treat them alike, and wrongs one.

| case | the one | the other | what is done |
| --- | --- | --- | --- |
| It is killed, crashes or loses its machine after a read. | has charged an account for the message | was about to | It is not read again, unless the pair had not heard of the read. |
| The time is up, and a read has had no answer. | has logged a message that needs none | would answer in a minute | It is not read again, and is counted. |
| It has written as much as it has read, and is silent. | is done | has sent half an answer, and would go on after `--rest-for` | It is handed over. |
| It has read a message, and still writes when the time is up. | streams for ever after a greeting | is in the middle of a long answer | The association is shut down. |
| Likewise in a signaling protocol, or seldom, to a peer that has room. | has traffic of its own, or heartbeats | answers with thousands of messages, or slowly | The association is kept, or no such program could ever be restarted. |

To give the last read again would also kill each successor with the message that killed the first. Only a commit mends these, and [the library](../docs/applications/writing-an-application.md) has one.

Expected to fail: `test_what_a_program_had_just_read_when_it_was_killed_is_not_lost`, `test_a_planned_restart_loses_no_request_that_an_event_loop_has_put_by`,
`test_a_planned_restart_keeps_the_association_of_a_peer_that_is_only_slower_than_the_program`, `..._of_a_busy_program[stream]`, and `test_a_fast_peer_sees_no_hole_...` with M3UA, whose twin is `..._keeps_the_association_of_an_asp_with_traffic_of_its_own`.

Attacked: three times. Restarts [waited in vain](bug-exec-restart-waits-in-vain.md), a slow peer that had room just when the time was up saw a hole, and a busy program lost its associations of S1AP, and those to which it only sent heartbeats. All are mended.
The 29 payload protocols agree with Wireshark's copy of the registry, and are read in the order of the wire.

**How it ended.** [Output commit](exec-output-commit.md) undoes the reads of a program that dies, or sets them aside if they may have had an effect. So the first row of the table was wrong: the two programs differ in their other system calls.
The overtime and `--rest-for` are gone. The other rows stand, and that entry says what is done and reported for each. `test_what_a_program_had_just_read*` passes.
