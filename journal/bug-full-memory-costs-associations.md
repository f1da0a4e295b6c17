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

## usrsctp now waits for any time

"Any bound on memory is a bound on time" was wrong. A chunk that stays in flight costs the peer no send, as long as its timer is restarted.

**Fix.** See `ParkedProbe`. Once the reserve is spent, or an association is near its own ceiling, we take one probe and withhold its acknowledgement. Three times in each of the peer's timeouts, one packet gap-acknowledges it and reneges.
Only a peer whose heartbeat has usrsctp's layout gets that, which the fact `SteeringChanged` now records.

**Tests.** `StoppedApplication.*` run the real library: 100 associations for 90 s behind 1 MiB, with no growth in the last 30 s; 60 amid large messages at 2% loss; three changes of primary; one association for half an hour.

| what we tried first | |
| --- | --- |
| To park only within the reserve | Finished loans spent it in 120 ms, and 57 of 60 associations ended. Each now has 8 KiB beyond it. |
| To park as soon as memory is tight | `little-memory` lost one association in one run. We did not trace it. A peer whose last chunk is parked cannot close, which would fit, so parking is now the last resort. |

**Cost.** 25 packets a second for each waiting association with a carrier's timers. Each change of primary takes two or three more chunks of each, so many changes in one stop use up the 8 KiB.

**Left.** A usrsctp peer whose heartbeats we have never seen, and Linux with several chunks outstanding, can still abort. So can a peer that closes meanwhile.
On three shared cores `little-memory` 192402 lost no association, but took 2.9 and 4.1 s to drain after its longest stop. Before the fix it took 2.3 and 3.5 s.

## A successor waited for the peer's backed-off timer

**Found by** the outside test of the core: after a switchover behind shut windows, usrsctp stood still for 11 s and more once the application read again.

**Cause.** It resends a refused chunk only at its timeout. The primary keeps that chunk and takes it when there is room, but its successor did not have it.

**Fix.** The probe of a usrsctp peer that may have a long timeout is parked too, without the restarts. A successor acknowledges it, and gets the next at once. The script that showed it now measures under 0.1 s.
`StoppedApplication.SuccessorNeedNotWait*` is the test. It costs one chunk beyond the window, and a probe in two timeouts where it was one in four.

## Every stack waits now

This was the rest of the known issue (K47): Linux with several chunks outstanding, usrsctp whose heartbeats we had not seen, and many changes of primary.

**Cause.** We took parking for a trick against one stack, and gave it only to peers with usrsctp's heartbeat. But RFC 9260 has every stack clear its error count when a chunk is newly acknowledged, in a gap block too (8.1), and start its timer when that is withdrawn (6.3.2 R4).
Linux 6.1 does both, in `sctp_check_transmitted`. It also stops the guard of a close that waits.
And the 8 KiB for last probes were given once. Each successor needs two more chunks of each association, so the seventh change found no room.

**Fix.** A peer that is not known to be usrsctp has its first repeated probe parked as soon as memory is short. Nothing says how many refusals it bears. usrsctp's is parked when the reserve is spent, as before, and now also if it has the I bit.
A successor has room for three chunks of each association that it has inherited, whatever the budgets say.
Only usrsctp's probe wears out. Another stack's stays parked, and its timer is restarted at most three times for each copy, so one that ignores all this costs no memory.

**Measured** with `tests/outside/limits/linux_outlasts_full_memory.py`: 200 associations of Linux 6.1 with timeouts of 0.1 to 0.4 s, 1 MiB of `receive_memory`, and an application that stops for 30 s. One run each.

| | associations lost before | after |
| --- | --- | --- |
| plain | 171 | 0 |
| the peers have begun to close | 200 | 0 |
| eight switchovers and 2% loss | not run | 0 |
| a power cut | not run | 0 |
| the default limit (the control) | 0 | not run |

Our first run passed without the fix. Linux's quick failover is on by default, and sends a heartbeat after each timeout, whose answer clears the count. The script turns it off.
With the real usrsctp on virtual time, 37 of 100 associations ended at the seventh pair of changes, and none ends in forty now.

**Wrong guess.** To hide the stack, a first test dropped all of usrsctp's heartbeats. 45 of 100 peers then stood still after the window had opened, and we suspected parking of spoiling their congestion windows. They had only given up their one path.

**Tests.** `LinuxWaits.*`, `UnknownPeers.*` and `StoppedApplication.PeersWaitThroughManyChangesOfPrimary`. The two tests `*ProbesAreStillTaken*` are gone. Their scripted peers counted sends whatever they were told, which no bounded memory could satisfy. `UnknownPeers.*` play the same two loads on the real library.

**Cost.** Peers other than usrsctp get three packets in each of their timeouts while memory is short, and a gap block at offset 1, which 3.3.4 advises against. No stack but these two was tried.
Each change of primary in one stop of the application can add three chunks to each association, up to its own ceiling.

**Left.** No chunk is parked that is larger than both a jumbo frame and our path MTU (`LinuxWaits.KnownBugWithChunksLargerThanAJumboFrame`). It would take the 8 KiB of up to eight other associations. usrsctp still [gives up a close](bug-closes-that-meet-a-dead-path.md) that waits.

## While our own close waits

No probe was parked once our own side had begun to close, since each SHUTDOWN acknowledged all that we had. A peer with much left to send then aborted.
The SHUTDOWN now leaves the parked probe out, as the SACK does. `LinuxWaits.WhileOurOwnCloseWaits` and `StoppedApplication.PeersWaitThoughWeHaveBegunToClose` are the tests. The second has the real usrsctp.
