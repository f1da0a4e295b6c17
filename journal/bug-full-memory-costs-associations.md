# With `receive_memory` full for long, usrsctp peers abort

Review: B70. Found by an outside review. Status: partly mended.

**How it showed.** Under a limit of 16 MB, an application that did not read for 27 s cost 376 of about 416 associations, the first after 8.6 s (`little-memory`). No acknowledged message was lost.
It happens with an application that reads too, if the queue for [loans](bug-unfinished-messages-lock-memory.md) is long. With a limit of 1 MiB, 1% loss and 120 messages of 1 MB, the peer aborted over 20 of 100 associations.

**Cause.** A SACK that acknowledges nothing new does not clear usrsctp's error count, although RFC 9260, 6.1 says that it should. So it aborts after ten timeouts of one probe, and we took a whole packet at every fourth.
Besides, earlier windows were honoured until the reserve was reached, so the probes had little room.

**Fix.** While a window is closed for want of memory:
- Each refused probe gets [a COOKIE ACK](bug-peer-never-resends.md), which does clear the count.
- A lone probe is taken at its 24th send, and nothing with it. Where we may be missing every second copy, it is taken at the 12th that we see.
- Earlier windows are void after 250 ms.

**Tests.** `RealUsrsctp.PeersOutlastHalfAMinuteWithoutMemory`, in which all 400 associations were lost before. `little-memory` now passes.

**Cost.** A packet for each refused probe. A stack that counts answered probes as errors, and ignores the COOKIE ACK, gives up at its own limit as soon as memory is short, where it used to last until the reserve was spent.

**Still open.** usrsctp also aborts after 30 sends of one chunk, whatever it is told, and sends its next probe as soon as one is acknowledged. So each association costs a chunk in 24 timeouts, which is 2.9 s with carrier timers.
Any bound on memory is then a bound on time, for any endpoint. A peer with several chunks outstanding still gets a packet in at every fourth probe, since Linux does not take our SACK for a sign of life then.
Only the disk could hold more. Size `receive_memory` for the longest stop of the application.
`ReassemblyMemory.KnownBugProbesAreStillTakenWhenAStoppedApplicationHasFilledTheNode` and `WaitingForALoan.KnownBugProbesAreStillTakenThoughTheQueueIsLong` show it.

Linux aborts after ten refusals if it has more than one chunk outstanding and no heartbeat is answered meanwhile. It resends only the first, so a successor took that for a lone probe, and refused it twelve times. The fact `ChunkRefused` now tells it of the others, and without that it assumes none (`StarvedWindow.SuccessorKnows*`).
A primary that never got the others still cannot tell Linux from usrsctp.

**Attempts that failed.** Keeping three eighths of the reserve for probes moved the first abort from 6.8 to 8.6 s. Taking every 12th probe, however many copies we saw, still lost all 400 associations of the test.
For Linux, the primary logged how far a refused peer's chunks reach, and a successor without that word assumed 1,024. The guess outlived the shortage, and `little-memory` seed 192402 then lost 237 and 315 associations, so it is undone.

Attacked: a scripted endpoint showed that rule of Linux 6.1's. The gateway also forgot the other chunks whenever its window opened for a moment, which is mended (`StarvedWindow.*`). Linux peers outlasted drills with full memory, a switchover and a takeover, with a heartbeat every 1 s or 30 s. So only the scripted endpoint shows their abort.
So did usrsctp on two networks with 2% loss, where c223497 lost 41 associations. With a round trip of 0.4 s the backlog took 5.5 s to clear, against 4.1 s with c223497, in one run each.
