# A local application could hang the gateway

Review: B25, by another road. Found by a tester, in attacking that fix. Status: mended.

**How it showed.** An application sent one byte over `application.sock`, and enclosed a TCP socket that had unsent data and `SO_LINGER`. The primary's loop slept until the lingering was over, and the standby took over.
A single gateway, or a lone primary, would have stopped for as long as the application liked. The same byte on `admin.sock` hung the thread that serves the local operator.

**Cause.** A read that has no room for enclosed descriptors releases them, and so does closing the connection. Whoever releases a socket last waits for it. Only [the sidecar](bug-local-users.md) had been mended.

**Fix.** `GuardedSocket` peeks before it reads. A connection that encloses anything is not read, but closed under the sidecar's timer (`Impatience`).

**Test.** `ConnectionsTest.LocalApplicationsLingeringSocketsDoNotHangTheLoop`.

**Cost.** A system call and a copy more for each read of a Unix connection (not measured), and five calls more to close one. A hostile connection still costs the loop a wait of 0.2 ms, and the work of releasing what it has enclosed.

**Not taken.** `SO_PASSRIGHTS` would refuse descriptors in one line, but needs Linux 6.16.

Attacked: the first fix broke. It received the descriptors and closed them, and to close a file of FUSE waits for its server, in spite of signals. So the primary hung again, which it had not done for such a file before.
`ConnectionsTest.LocalApplicationsEnclosedFileIsNeverClosedByTheLoop`.
The second fix held through 7.9 GB of random reads, and on a real pair with 2,640 hostile connections and a takeover.
