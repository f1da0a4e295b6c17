# The pair was unprotected while its log returned to the link

Status: mended. Found by the outside rig, in `adoption-shards`, seed 940101.

**How it showed.** Some time after a fault had ended, the standby said "the primary cannot be reached over the link", and the primary said "protected".

**Cause.** A log that runs over the management network returns once the link has worked for 2 s. The standby hung up, and then dialled. Until the handshake had ended there was no log, so the pair had
given up its protection for no fault. The primary said so too, but a trip later, and the rig had asked between the two. If the link carried only heartbeats, each try stalled all traffic until the log was moved back.

| option | why, or why not |
| --- | --- |
| Say "protected" for some milliseconds after a planned hang-up | It is a guess that the dial will succeed. Nothing is committed meanwhile, and a switchover would find no connection. |
| Hang up once the new connection is open | The handshake is TCP, and the log is datagrams. If only those are dropped, the primary sees a standstill on the old network, and avoids the wrong one. |
| **Follow over the old connection until the primary has taken the new one** | Chosen. |

**Fix.** The standby's `Hello` says that it *moves*. Acknowledgements over the old connection may overtake it, so the primary goes on from the later of the two positions, and closes the old connection.
The standby changes over at that close, or at the first word on the new connection. It skips the batches that come again, and repeats its last acknowledgement and relays. A try that has no answer is given up after a second, and costs nothing.

**Tests.** `MovingLog.*`.

**What went wrong.** We first appended the flag where version 1 has a field that this version had dropped. Its primary then refused every `Hello`, and no pair could be rolled. Only the outside rig saw that. `Compatibility.Hello*` now does.

**What is left.** A primary of version 1 would dismiss a standby whose `Hello` had been overtaken. Beside one, the standby still hangs up first, and both nodes then truly say "unprotected" for that moment.
