# A planned restart lost an answer, and writes at a shutdown went untold

Review: B47. Found by an outside review. Status: partly mended.

**How it showed.** Under a backlog, or with a program that slept for 200 ms, SIGTERM lost an answer. Up to 279 writes failed untold behind an end of file. A slow relay was given data without its link.

**Cause.** The program could not run dry, and 30 ms of silence counted as done. The end of file overtook the failures. The hold on data ended after 5 s.

**Fix.** The library drops the backlog, which the successor gets. A thread is at work from its read until it waits on an SCTP socket again, and one that outstays `--finish-within` is counted.
The end of file waits until the mailbox has been read up to the last write. Data is held until each link is claimed or aborted.

**Tests.** `tests/exec_pair/test_reads.py`, and `test_writes_that_meet_the_peers_close_come_back_before_the_end`.

**Cost.** A restart takes the whole of `--finish-within` if a thread never comes back. A program that connects only when it has data now waits 10 s, and loses that association, though not its messages.
An end of file takes a round trip more for a socket that subscribes to failed sends.

**What remains** is in [the last reads](bug-exec-last-reads.md). A successor's new Origin-State-Id is left alone: the program has lost its state, which is what that says.

Attacked: it broke. A relay that had read a message, and connected to pass it on, was left waiting, since no connect was made after SIGTERM. That of a thread which is at work now is:
`test_a_planned_restart_lets_a_relay_connect_for_the_message_that_it_holds`.
