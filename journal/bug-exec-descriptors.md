# The preloaded library confused descriptors

Review: B48. Found by an outside review. Status: mended.

**How it showed.** A waiting `recv` returned the message of the next socket with its number, or failed where Linux goes on with the old socket. A `dup2` after `vfork` made the parent read raw records.
With one descriptor free, each `accept` threw an association away.

**Cause.** A wait went on by number, the child overwrote the parent's table, and the new socket found no descriptor.

**Fix.** Each call notes the descriptor that it uses. `close` and `dup2` first give every such call a copy, which it closes when it ends, or when a signal's handler jumps out of it. A child of `fork` closes the copies at once.
The cookie is checked after each wait, and looked up again if it differs from the table's. The connection on which `socket`, `accept` or `sctp_peeloff` asks the sidecar becomes the new socket, so they need no second descriptor.

**Tests.** `tests/exec_pair/test_processes.py`. **Cost.** A system call for each call, and one after each wait.

**Limits.** The waiting call still fails with `EBADF` if no descriptor is free for the copy, or if the socket is closed by `close_range` or a raw system call. A process's first `socket` needs a second descriptor, for the shared memory.

**Jumps.** The call also failed if a signal's handler had used an SCTP socket or `longjmp`, and had returned to it. And a jump out of a call leaked a descriptor, or one of 65,535 receipts. Found by a fresh reading.
The library now reads in the `jmp_buf` where a jump lands, and releases what the frames in between hold. A handler's calls have holds of their own. A receipt's state bears its write's number, so a sender may free it at any time.
The tests are `test_a_call_outlasts_the_close_after_a_jump*` and `tests/exec_pair/test_jumps.py`. It costs four system calls for each question to the sidecar, and for each send that is too large for one record.
At first every frame below the landing counted as left. That broke a call whose handler jumped within an alternate stack that lay above it (`*jumps_and_comes_back[Stay-*]`).
A jump within the few instructions that took or freed a hold left that for ever, and the next close did not end the association. A thread now names its entry for all that time (`*wherever_jumps_have_left*`).

Only on x86-64 can the library read the landing. Elsewhere, and at `setcontext` or `swapcontext`, it takes the call for left as far as a close goes, since the association would otherwise stay open with nobody to read it.
It then frees nothing else, since a scheduler of coroutines may come back. Nor does it for a frame that is more than 1 MiB down the stack. A jump out of `socket` or `accept` may leak the new socket, as on Linux.

Attacked: twice. A closed socket stayed open for a call that `siglongjmp` or `_longjmp` had left, and for one that waited on an earlier socket of its number (`test_a_closed_socket_is_not_kept_open*`), and [handlers could hang](bug-exec-signal-handlers.md). All are mended.
Cancellation and `EINTR` held, as did jumps before the library's start, after `vfork`, between coroutines, from an alternate stack, and in bash, perl and Lua.

Four threads that jumped out of most of their sends, on both kinds of stack, then leaked no descriptor and lost no accepted write, and each of 60 closes ended its association.
