# A dead process is not waited for

**Decision.** Each gateway starts a tiny second process that waits for it to die. That process closes the fence, and sends the mate a signed notice. The mate then asks the arbiter
at once, without the 20 ms of silence and without waiting for the lease to end.

**The problem.** When only the process dies, its host knows at once, and yet the mate waited 20 ms to be sure. That is the commonest failure: an assertion, the
kernel's killer of large processes, an operator's mistake.

| how the mate could learn | | |
| --- | --- | --- |
| the link's TCP connection closes | not usable | The kernel closes a dead process's sockets after it has freed its memory: 260 ms with 4 GB held. A pidfd is as late. |
| a handler for fatal signals | not built | SIGKILL has none, and a process that has gone wrong should not be trusted with its own last words. |
| a robust mutex, held by the loop | **chosen** | The kernel releases it before it frees anything, whatever the cause of death. It needs another process to wait for it. |

**Why the lease can be cut short.** The notice is sent only after the fence has been closed, and names the process by its random number, so a recording of it is harmless. A lease
that was granted to an earlier process of that side is still waited out. The arbiter is still asked before the swap, as the rule on who may act demands. The other witnesses are not: they only decide which of two living nodes goes first.

**If the watch dies too,** as when a container or a whole control group is killed, nothing is sent and the silence decides as before. The simulator does that in three crashes of ten.

**The watch is a fork,** made before the log on disk is read, so that it holds only a few megabytes. It closes every descriptor, so it keeps no lock or port from a successor, and it leaves the gateway's process group.

**What it gained.** These are nine kills of each build, at rated load with shadowing. The builds took turns on an idle machine.

| ms | before (`4f1461a`) | with the watch (`3664ecf`) |
| --- | --- | --- |
| from the kill to the successor's first packet | 25 to 32 | 9 to 15 |
| worst stall: median, worst | 55, 69 | 28, 40 |

On a slower host the first packet took 11 to 20 ms, and the stall was 30 to 54.

**The target of 15 ms is missed.** The record has changed 2 to 4 ms after the kill. On a busy machine another 8 ms passed before the first packet, largely in the first sync of a new WAL file. The backlog
then takes 15 to 25 ms more: the application must attach again, and its messages leave among [the sweep's](worst-stall.md#the-sweep-held-up-the-backlog). A standby that had its file and its engine ready would
save some of that. It is not built.
