# The preloaded library confused descriptors

Review: B48. Status: mended.

**How it showed.** A waiting `recv` returned the message of the next socket with its number, or failed where Linux goes on with the old socket. A `dup2` after `vfork` made the parent read raw records.
With one descriptor free, each `accept` threw an association away.

**Cause.** A wait went on by number, the child overwrote the parent's table, and the new socket found no descriptor.

**Fix.** Each call notes the descriptor that it uses. `close` and `dup2` first give every such call a copy, which it closes when it ends, or when a signal's handler jumps out of it. A child of `fork` closes the copies at once.
The cookie is checked after each wait, and looked up again if it differs from the table's. The connection on which `socket`, `accept` or `sctp_peeloff` asks the sidecar becomes the new socket, so they need no second descriptor.

**Tests.** `tests/exec_pair/test_processes.py`. **Cost.** A system call for each call, and one after each wait.

**Limits.** The waiting call still fails with `EBADF` if no descriptor is free for the copy, or if the socket is closed by `close_range` or a raw system call. A process's first `socket` needs a second descriptor, for the shared memory.

Attacked: a closed socket stayed open for a call that `siglongjmp` had left, and for one that waited on an earlier socket of its number. Both are mended, and cancellation and `EINTR` held (`test_a_closed_socket_is_not_kept_open*`).
Before the copies, a waiting send whose number was reused reached no wrong peer.
