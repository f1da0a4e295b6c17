# A send that an old WAL forgot can take a new send's TSN

Review: B11. Status: open.

**How it showed.** In 2 of 12,000 `rollback` seeds, with packets delayed by seconds, an accepted send was neither delivered nor reported.

**Cause.** The WAL was put back, and forgot a send that was still in the network. That packet outlasted the restart, and reached the peer after it had answered our question.
The peer then took the new send under the same TSN for a duplicate, and acknowledged it. The application has had `WalResumed`, but is not told of this send.

**Test.** `OnProbation.KnownBugSendWhoseTsnAForgottenOneHasTakenIsNotDroppedSilently`. The simulator drops such packets (`LoseDataOnItsWayToPeers`), so it no longer finds the bug. A fix should take that out.

**Considered, and not built.** SCTP cannot skip a TSN. The peer's SACK may list the new send as a duplicate, but it does so too when the network duplicates a packet, and that SACK can be lost.
The only sure cure is to send nothing new for a packet's longest life after each restart, as TCP's quiet time does. That would stall every honest restart too.
