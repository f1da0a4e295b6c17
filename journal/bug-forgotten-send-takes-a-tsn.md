# A send that an old WAL forgot took a new send's TSN

Review: B11. Status: partly mended.

**How it showed.** In 2 of 12,000 `rollback` seeds, with packets delayed by seconds, an accepted send was neither delivered nor reported.

**Cause.** The WAL was put back, and forgot a send that was still in the network. That packet outlasted the restart, and reached the peer after it had answered our question.
The peer then took the new send under the same TSN for a duplicate, and acknowledged it.

**Fix.** A quiet time, like TCP's. A resumed association uses no new TSN until its peer has answered a question that was asked 4 s or more after the resumption (`kLongestPacketLife`).
It is also asked at once, so that most old WALs are found out as soon as before. A standby that takes over meanwhile counts the 4 s from when it began to follow.
So the pair has the flaw `quiet-time` until then. A peer that has answered, and then begins to close, may say no more than SHUTDOWN. It gets its sends one TSN at a time, so that none takes a forgotten TSN.
A successor does the same for any resumed association whose peer is closing, if sends wait and at most one is outstanding.

**Test.** `OnProbation.ForgottenSendThatComesInTheQuietTimeTakesNoNewSendsTsn`, `ClosingInTheQuietTime.*`, `Verdict.*QuietTime`. The simulator no longer drops such packets. It delays them by up to 3 s.

**Cost.** After every resumption, honest or not, new sends on the resumed associations wait for 4 s. Applications whose peers want an answer sooner will see timeouts.
An association that ends in that time says that sends may be missing. A peer that closes meanwhile, and gives a close less than 4 s, aborts it, and the waiting sends come back.
Each new resumption begins the wait again.

**Open: a packet that lives longer.** `OnProbation.KnownBugSendWhoseTsnAForgottenOneHasTakenIsNotDroppedSilently` shows it. Without a bound on a packet's life no fix is possible.
Take a sound WAL, and a peer that gets the new send. Take an old one, and a peer that gets the forgotten send just before. If the SACKs of that moment are lost, the next is the same in both.
A SACK that lists the new send as a duplicate is a hint, but a network that duplicates gives it too. To end an association on it would drop calls after honest restarts, and we did not build that.

**Open: a forgotten SSN.** A closing peer may hold a forgotten send beyond all the new ones. If every SACK that shows it is lost, a new send can have its stream sequence number, and be acknowledged but not delivered.
`*SendWhoseSsn*` shows that such a close reports nothing. The only cure that we know is to abort these closes, honest ones too.

**Open: aborted closes.** A peer that closes before it has answered any question has never shown its gaps, and is aborted if sends wait. One that gives a close under 4 s aborts it itself.
`OnProbation.*PeerThatCloses*` show both. The rig's `resume` with `churners=4` aborts 9 of 1,764 closes; the two that were traced were of the first kind. To send sooner would risk the losses above.

By reading, a SIGTERM in the quiet time makes it longer. That has no test.

Attacked: by the rig, which found "protected" said in the quiet time and 14 aborted closes, and by scripted peers, with which a takeover during such a close lost a send silently. These are mended. `quiet-time` neither stuck nor held up a stop. Nine handovers in one such close kept to one TSN at a time.
