# The preloaded library confused descriptors

Review: B48. Status: partly mended.

**How it showed.** A waiting `recv` returned the message of the next socket with its number, or failed where Linux goes on with the old socket. A `dup2` after `vfork` made the parent read raw records.
With one descriptor free, each `accept` threw an association away.

**Cause.** A wait went on by number, the child overwrote the parent's table, and the new socket found no descriptor.

**Fix.** Each call notes the descriptor that it uses. `close` and `dup2` first give every such call a copy, which it closes when it ends, or when a signal's handler jumps out of it. A child of `fork` closes the copies at once.
The cookie is checked after each wait, and looked up again if it differs from the table's. The connection on which `socket`, `accept` or `sctp_peeloff` asks the sidecar becomes the new socket, so they need no second descriptor.

**Tests.** `tests/exec_pair/test_processes.py`. **Cost.** A system call for each call, and one after each wait.

**Limits.** The waiting call still fails with `EBADF` if no descriptor is free for the copy, or if the socket is closed by `close_range` or a raw system call. A process's first `socket` needs a second descriptor, for the shared memory.

**Still open.** It fails so too if a signal's handler has used an SCTP socket or `longjmp`, and has returned to the call: the library cannot see where a jump lands, and takes the call for left (`test_a_call_outlasts_the_close_after_a_jump*`, expected to fail).
To take it for going on is worse, since the association then stays open with nobody to read it. Left to try: glibc's undeclared `_pthread_cleanup_push` runs just when a jump leaves a frame, but would call into a dead one after `setcontext`.

Attacked: twice. A closed socket stayed open for a call that `siglongjmp` or `_longjmp` had left, and for one that waited on an earlier socket of its number (`test_a_closed_socket_is_not_kept_open*`), and [handlers could hang](bug-exec-signal-handlers.md). All are mended.
Cancellation and `EINTR` held, as did jumps before the library's start, after `vfork`, between coroutines, from an alternate stack, and in bash, perl and Lua.
