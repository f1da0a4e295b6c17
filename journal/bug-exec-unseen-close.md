# Java's `close` was not seen

Found by the outside test of `hitless exec` (exec-4, exec-4b).

**How it showed.** A Java client gave up a query, closed and exited. The association stayed up, and the next run got the late answer for its own.

**Cause.** The JDK closes with `dup2`. Only `close` told the sidecar that a call was the cause, so it took the socket for one that had gone with its process, and left it to a successor.

**Fix.** `dup2`, `dup3`, `fclose`, `freopen`, `close_range` and `closefrom` report as `close` does. A new program reports that it has been loaded, and a socket that its process was using and that has gone by then was closed on exec.

On a busy host the sidecar could see the sockets gone and the process ended before it had heard that news, and took it for a death. It now hears all news first.

**What was left as it is.** A child that has only inherited its sockets does not report a range, since it closes thousands before each exec. If it held the last descriptor, the sidecar closes the association 250 ms later, as it does after a raw system call.

**Cost.** One round trip to the sidecar for each such close.

**Tests.** `tests/exec_pair/test_ways_to_close.py`.
