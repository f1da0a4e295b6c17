# Under `hitless exec`, a child with a clean environment read our header before each message

Review: new. Found by a tester. Status: mended.

**How it showed.** A server gave a socket to `dd`, with an environment of its own. `dd` read 76 bytes of header and then the message, and the successor was left that message again. So it was with `preadv2`.

**Cause.** The child lacked the preloaded library, and the library lacked some calls. `pwritev2` aborted the association. After `epoll_pwait2` or a fortified `ppoll` a thread still counted as at work, so a planned restart took all of `--finish-within`.

**Fix.** The library stands in front of those calls, and of `exec` and `posix_spawn`. It adds its variables to the environment of a child that may be left a socket, and leaves any other alone.

**Also.** A write with `SCTP_SENDALL` succeeded though an association lacked its stream. It now fails with `EINVAL`, and as on Linux other associations may have it. With `--write-behind` it is still only notified.

**`system` and `popen`** start their shell inside libc, so after `clearenv` it still lacked the library. Such a shell is now told to read a file in memory, which sets the variables and runs the command in a second shell. On the command line any user could have seen the token.
Without `/proc`, two free descriptors or leave to write so small a file, the call is passed on unchanged.

**`wordexp`** starts a shell inside libc too, for `$(...)`, and its command cannot be rewritten. But libc documents that this call changes the environment, so no other thread may use that meanwhile. The library sets its variables for the length of the call.

**Tests.** `tests/exec_pair/test_other_calls.py`. The mutant `exec-leaves-the-shell-bare`.

**Cost.** An `exec` with an environment that lacks the variables first looks through the table of descriptors. A child that is left a socket learns the token with which it can ask for others. That shell starts twice, and inherits the file's descriptor.

Attacked: children with an empty environment or another `LD_PRELOAD`, by `execve` and `posix_spawnp`, some of which closed the socket. The association lived, and `cat` echoed on it.
Attacked: `popen` with another `LD_PRELOAD`, no token, odd bytes, 120,000 quotes or no standard input, and beside `system` in eight threads. All held.
