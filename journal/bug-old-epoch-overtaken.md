# After a switchover, the new epoch's packets overtook the old one's

Review: new, found by `make promises`. Status: mended.

**How it showed.** In `workers` 3102 and `cuts` 72302: DATA of the old epoch left up to 0.22 s after the new epoch's first output. It had passed the gate, the successor sent the
same bytes under the same TSNs, and every message came once. But the rig and the [judge](../drill/judge/README.md#the-rules) both count it as stale output.

**Cause.** The standby had been handed those packets to send from its address, and [its sending was behind](bug-starved-packet-thread.md). Its fence need not close as it became primary, so they stayed valid.
And without the kernel's fence, a former primary's backlog was thrown away only if a thread came to it while the fence was still shut.

**Fix.** A node closes its fence whenever it becomes primary, ceases to be, or rejoins. Each queued packet notes which opening of the fence it belongs to, and one of an earlier opening is thrown away.

**Tests.** `Fence.ClosesOnBothMachinesBeforeANewEpochSpeaks` and `*PacketsQueuedBeforeTheFenceClosedStayInWhenItReopens*`.

**Cost.** What the standby had yet to forward at a switchover is lost, and sent again, as the old primary's own backlog always was. Without the kernel's fence, a thread that is held up between its last look and its system call still sends that one batch.

Attacked: held. The drill `switchover` stalled for at most 6 ms. That a peer's next packet brings a dropped ABORT or SHUTDOWN COMPLETE again was only read.
