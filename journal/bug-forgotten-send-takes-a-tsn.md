# A send that an old WAL forgot took a new send's TSN

Review: B11. Status: partly mended.

**How it showed.** In 2 of 12,000 `rollback` seeds, with packets delayed by seconds, an accepted send was neither delivered nor reported.

**Cause.** The WAL was put back, and forgot a send that was still in the network. That packet outlasted the restart, and reached the peer after it had answered our question.
The peer then took the new send under the same TSN for a duplicate, and acknowledged it.

**Fix.** A quiet time, like TCP's. A resumed association uses no new TSN until its peer has answered a question that was asked 4 s or more after the resumption (`kLongestPacketLife`).
It is also asked at once, so that most old WALs are found out as soon as before. A standby that takes over meanwhile counts the 4 s from when it began to follow.
So the pair has the flaw `quiet-time` until then. A peer that has answered, and then begins to close, may say no more than SHUTDOWN. It gets its sends one TSN at a time, which is safe on that word.

**Test.** `OnProbation.ForgottenSendThatComesInTheQuietTimeTakesNoNewSendsTsn`, `ClosingInTheQuietTime.*`, `Verdict.*QuietTime`. The simulator no longer drops such packets. It delays them by up to 3 s.

**Cost.** After every resumption, honest or not, new sends on the resumed associations wait for 4 s. Applications whose peers want an answer sooner will see timeouts.
An association that ends in that time says that sends may be missing. A peer that closes meanwhile, and gives a close less than 4 s, aborts it, and the waiting sends come back.
Each new resumption begins the wait again. A takeover in the middle of such a close forgets to send one TSN at a time.

**Open: a packet that lives longer.** `OnProbation.KnownBugSendWhoseTsnAForgottenOneHasTakenIsNotDroppedSilently` shows it. Without a bound on a packet's life no fix is possible.
Take a sound WAL, and a peer that gets the new send. Take an old one, and a peer that gets the forgotten send just before. If the SACKs of that moment are lost, the next is the same in both.
A SACK that lists the new send as a duplicate is a hint, but a network that duplicates gives it too. To end an association on it would drop calls after honest restarts, and we did not build that.

Attacked: by the rig. The pair said "protected" 0.2 s after a resumption, and `resume` with associations that come and go showed 14 graceful closes that the gateway aborted after the quiet time. Both are mended.
A longer run still aborts 9 of 1,764 closes. In the two that were traced, the peer had begun to close before it answered any question, which [was so before](../docs/failures.md#what-cannot-be-detected).
