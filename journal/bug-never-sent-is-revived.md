# A send that was called never sent arrives after a WAL is put back

Review: new, found by `rollback` seed 1400006330. Status: open.

**How it shows.** A lone primary gives up on a peer that it cannot reach, and tells the application that a send was *never sent*. Its WAL is then put back by a moment, and resumed.
The peer never heard the ABORT, so the association goes on and the send arrives. An application that had sent it elsewhere has now sent it twice.
It gets `WalResumed`, or ends the lineage, only once it reaches the gateway. In that seed it was cut off. One of 119,000 seeds did this.

**Cause.** The notice waits for the WAL, and for nothing that could prove that WAL old.

**A fix is left to try.** Hold back the outcome *never sent* until the arbiter's record has a mark beyond the association's end, and say *unknown* if the arbiter is away.
A single gateway has no such witness, and could only always say *unknown*.

**Test,** expected to fail: `WalThatWasPutBackAtOnce.KnownBugRevivesNoSendThatWasCalledNeverSent`.
