# A kill of `hitless exec` lost held lines, and left the program's children

**Found by** a test of ours that missed lines of the log, and by the outside test of the clients: 24 of Kamailio's 25 processes outlived a `kill -9`.

**Cause.** Lines of standard error waited in the sidecar's memory. The kernel's signal at a parent's death reaches only the first process.

**Fix.** A small process waits for the sidecar's death. It writes the held lines from shared memory, marked as in doubt, and kills each process that maps that memory. It is no child of the sidecar, which counts its children as the program.

Its first fork was at first a child of the sidecar's main thread for a moment. In 1,000 kills a test once waited in vain for the sidecar's end, probably because it had killed that child. Another thread now forks.

**What was no bug.** The list also had "a send that has returned is undone". Its test let the program speak through the filter's own exemption, which no program uses.
A send is accepted once anything outside could know that it has returned, and each such sign waits for the commit. A `close` does not wait, but its other end cannot tell it from a death before the send.
The test now uses a real line of the log.

**Tests.** `tests/exec_pair/test_killed_sidecar.py`. **Cost.** One idle process, and a copy of each held line.
