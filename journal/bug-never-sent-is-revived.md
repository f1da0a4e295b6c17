# A send that was called never sent arrived after a WAL was put back

Review: new, found by `rollback` seed 1400006330. Status: mended.

**How it showed.** A lone primary gave up on a peer that it could not reach, and told the application that a send was *never sent*. Its WAL was then put back by a moment, and resumed.
The peer had never heard the ABORT, so the association went on and the send arrived. An application that had sent it elsewhere had now sent it twice. One of 119,000 seeds did this.

**Cause.** The notice waited for the WAL, and for nothing that could prove that WAL old.

**Fix.** While the record names a WAL that has been written, the sends of an association that the gateway ends come back as *unknown*. A revoked WAL counts, because an earlier copy lacks the mark.
If the peer ended the association, nothing can revive it, and the outcome is as before. So it is for a send that comes when the association is already gone.

**Tests.** `WalThatWasPutBackAtOnce.RevivesNoSendThatWasCalledNeverSent`, `SendBehindABacklog.*`, and two mutants. The simulator no longer excuses such a send, even if the application was told of the WAL. The seed fails at e0a35395, and passes there with this fix.

**Cost.** A lone primary, and any gateway with `wal.always`, which is the default, no longer says *never sent* of the backlog of a peer that it gives up or is told to abort. So the application cannot safely send that elsewhere.
`Closed` has one more field. An earlier version ignores it, and may still say *never sent* after a downgrade or takeover.

**Not built.** Holding the notice until the arbiter's mark has passed it would keep that answer on a pair. But every later delivery would wait for the arbiter too, and a single gateway has none.
