# No log blocks `hitless exec`

**The problem.** With a full pipe as the waiting twin's standard error, a takeover stood still for 15 s, until the pipe was read. The sidecar logged with a blocking write on its only loop. Its exit also waited for the program's held output.

| option | verdict |
| --- | --- |
| The gateway's log | It has a thread too, but its own format and an allowance for each kind of event. The sidecar's lines name each message that is set aside, and share a file with the program's output, which may be data. |
| `O_NONBLOCK` on standard error | The program shares that flag, and would get `EAGAIN`. |
| One thread for the sidecar's lines and the program's held output | Chosen. It replaces the thread that the held output had. |

The sidecar drops its own lines beyond a megabyte, and says so. If the reader takes nothing for a second at the end, a process of its own keeps the rest, so that a successor can start.
The first version made that process too early: the sidecar kills its remaining children last, and the test lost the whole output.

**The program's own log** would stop a takeover just as well, since osmo-stp logs each ASP. But standard error may be a pipe with data, which must not be dropped.
So only where it is systemd's journal, which drops lines itself, do all writes go by way of the sidecar. Beyond 4 MiB they are dropped and counted.

**Tests.** `tests/exec_pair/test_stuck_log.py`.
