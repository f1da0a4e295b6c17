# With `receive_memory` full for long, usrsctp peers abort

Review: B70. Status: open.

**How it shows.** Under a limit of 16 MB, an application that did not read for 27 s cost 357 of about 416 associations, the first after 6.8 s. No acknowledged message was lost.
It happens with an application that reads too, if the queue for [loans](bug-unfinished-messages-lock-memory.md) is long. With a limit of 1 MiB, 1% loss and 120 messages of 1 MB, the peer aborted over 20 of 100 associations, the first after some 25 s. With 46 on 33 it aborted none.

**Cause.** usrsctp aborts after ten timeouts of one chunk, however promptly each window probe is answered, although RFC 9260, 6.1 says that it should not. With short timers that is about a second. Only taking the probe prevents it, and we never renege,
so each association costs a packet for every few timeouts. Any bound on memory is then a bound on time.

**The attempt that failed.** Earlier windows are now honoured only for an eighth of the reserve, which leaves three eighths for probes alone ([the rules](../docs/sctp.md#when-memory-is-short)). The first abort moved to 8.6 s, and 372 associations were lost all the same.
A power cut after 6 s without reading cost 24.

**What is left to try.** Taking one chunk of a probe, and not its packet. Beyond that only the disk could hold the probes. Size `receive_memory` for the longest stop of the application.

**Tests.** `ReassemblyMemory.KnownBugProbesAreStillTakenWhenAStoppedApplicationHasFilledTheNode` and `WaitingForALoan.KnownBugProbesAreStillTakenThoughTheQueueIsLong`.
