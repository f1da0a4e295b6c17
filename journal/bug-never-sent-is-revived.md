# A send that was called never sent arrived after a WAL was put back

Review: new. Found by the simulator (`rollback` seed 1400006330). Status: mended.

**How it showed.** A lone primary gave up on a peer that it could not reach, and told the application that a send was *never sent*. Its WAL was then put back by a moment, and resumed.
The peer had never heard the ABORT, so the association went on and the send arrived. An application that had sent it elsewhere had now sent it twice. One of 119,000 seeds did this.

**Cause.** The notice waited for the WAL, and for nothing that could prove that WAL old.

**Fix.** While the record names a WAL that has been written, the sends of an association that the gateway ends come back as *unknown*. A revoked WAL counts, because an earlier copy lacks the mark.
If the peer ended the association, nothing can revive it, and the outcome is as before. So it is for a send that comes when the association is already gone. An ICMP error is not the peer's word.

**Tests.** `WalThatWasPutBackAtOnce.RevivesNoSendThatWasCalledNeverSent`, `SendBehindABacklog.*`, `*NeverSentOnTheWordOfIcmp*`, and two mutants. The simulator no longer excuses such a send, even if the application was told of the WAL. The seed fails at e0a35395, and passes there with this fix.

**Cost.** A lone primary, and any gateway with `wal.always`, which is the default, no longer says *never sent* of the backlog of a peer that it gives up or is told to abort. So the application cannot safely send that elsewhere.
`Closed` has one more field. An earlier version ignores it, and may still say *never sent* after a downgrade or takeover.

**Why a protected pair cannot keep that answer.** The standby's proof is in its memory, so a power cut of both machines takes it away. The record's mark is up to a second behind.
So as the notice leaves, nothing that lasts shows the WAL of a moment before to be old. To hold the notice until the mark has passed it would do, but every later delivery would wait for the arbiter too, and a single gateway has none. That was not built.

Attacked: by reading every way in which an association ends. ICMP Protocol Unreachable counted as the peer's abort, though a firewall may send it, so those sends were still called *never sent* (mended, with a test).
The changed test of the library demands one exact outcome for each setting, and the simulator's check only lost an excuse.
Attacked on the real programs: after a firewall's Protocol Unreachable all 500 sends were *unknown* with a WAL, and most were *never sent* without one, or after the peer's own ABORT.

**How it ended.** With [two disks](two-disks.md), a pair says *never sent* again. The notice waits until both disks have the end of the association, which the grace sees to anyway. If one is late, it waits for a swap that moves the record's mark past that end.
After either, no single WAL that lacks the end can be resumed. A successor inherits the wait, and a resumption moves the mark to the end of its log (`*SendThatWasCalledNeverSent.*`).
All output waits with the notice, because the fact cannot be taken back. So it is promised only while there are two witnesses to choose from: the standby's disk and the arbiter. A lone primary would stop with the arbiter, and still says *unknown*.
An end in two steps, which decides the outcome after the swap, would serve that one too. It needs a new state of an association, and was not built. A single gateway has no witness but its disk, so there it is a limit.

**Later.** A lone primary or a single gateway now [resumes no log that lacks what it has revealed](resumption.md). So every gateway says *never sent*, and no end in two steps was needed.
