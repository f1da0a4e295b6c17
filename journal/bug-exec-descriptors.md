# The preloaded library confused descriptors

Review: B48. Status: partly mended.

**How it showed.** A waiting `recv` returned the message of the next socket with its number. A `dup2` after `vfork` made the parent read raw records. With one descriptor free, each `accept` threw an association away.

**Cause.** A wait went on by number, the child overwrote the parent's table, and the new socket found no descriptor.

**Fix.** The cookie is checked after each wait, and looked up again if it differs from the table's. The connection on which `socket`, `accept` or `sctp_peeloff` asks the sidecar becomes the new socket, so they need no second descriptor.

**Tests.** `tests/exec_pair/test_processes.py`. **Cost.** A system call after each wait.

**What remains.** The waiting call fails with `EBADF`, where Linux goes on with the old socket. A copy of the descriptor would allow that, but would leak into every `fork`: `test_a_receive_that_waits_outlasts_the_close_of_its_socket` is expected to fail.
A process's first `socket` needs a second descriptor, for the shared memory.

Attacked: by reading. A send that had waited for its handshake went on by number too, and now checks the cookie. That has no test. A send that waited on a full socket, or for a handshake, was then run while its number was reused: nothing reached the wrong peer.
