# A system call that failed for want of room ended the gateway

Found by the outside reading of the guards, and shown by the tests below. Both machines get the same reloads and connections, so both could have ended.

**Cause.** Three such calls were assertions on paths that run while the gateway serves.

| call | reached by | now |
| --- | --- | --- |
| `epoll_ctl`, with `ENOSPC` or `ENOMEM` | any new connection | The loop offers the watch again every 10 ms. Only that connection waits. |
| `eventfd`, or a thread's start | a reload, which logs in to the arbiter anew | That login fails, and the running client stays. |
| the same | the first call about spools | That call gets no answer, and is made again. |

**The other assertions.** All of those in `src/` were listed, and those of `src/host/` followed to their callers. The rest of them there run only at a start, or fail only if a library cannot allocate memory.
The core's assertions were not each proved unreachable. One in an association's own state ends that association alone. So does [a fact that the store rejects](bug-one-packet-crashes-both.md).

**Tests.** `Scarcity.*`. Each aborted before the fix.

**Cost.** One look at an empty list in each turn of the loop.
