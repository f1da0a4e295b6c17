# A send that an old WAL forgot took a new send's TSN

The comparison of logs and probation were replaced: [nothing resumes without proof](proof-only.md).

Review: B11. Found by an outside review. Status: a limit.

**How it showed.** In 2 of 12,000 `rollback` seeds, with packets delayed by seconds, an accepted send was neither delivered nor reported.

**Cause.** The WAL was put back, and forgot a send that was still in the network. That packet outlasted the restart, and reached the peer after it had answered our question.
The peer then took the new send under the same TSN for a duplicate, and acknowledged it.

**Fix.** Three rules.

- *A quiet time,* like TCP's. A resumed association uses no new TSN until its peer has answered a question that was asked 4 s or more after the resumption (`kLongestPacketLife`).
  It is also asked at once, so that most old WALs are found out early. A standby that takes over meanwhile counts the 4 s from when it began to follow. So the pair has the flaw `quiet-time` until then.
- *A peer that shows no gaps gets no new TSN.* One that is closing may answer with SHUTDOWN alone. After 16 of those it gets its SHUTDOWN ACK, in the quiet time too. The waiting sends come back, and the `Down` is `kGatewayFailed`.
- *A duplicate of what was sent once ends the association,* for two more minutes, and only on the node that resumed. Its open sends come back with their outcome unknown, and the `Down` says that sends may be missing.

**Tests.** `OnProbation.*QuietTime*`, `ClosingInTheQuietTime.*`, `AfterTheQuietTime.*`, `Verdict.*QuietTime`, and mutants. The simulator delays such packets by up to 3 s.

**Cost.** After every resumption, honest or not, new sends on the resumed associations wait for 4 s, and each new resumption begins that again. By reading, a SIGTERM in that time makes it longer.
A usrsctp peer that closes meanwhile never gets the waiting sends. In the rig's `resume` with `churners=4`, 55 associations failed so, beside 1,550 graceful closes; with one TSN at a time, 9 of 1,764 were aborted. Nothing was lost in either.
If our one SHUTDOWN ACK is lost, it gets an ABORT. On a network that duplicates packets, honest resumptions drop calls (`*DuplicateThatTheNetworkMade*`): the SACK is the same whether the other copy was ours or a forgotten send.
Both rules stay, because each puts a notice in the place of a silent loss, and costs calls only after a resumption.

**Undone.** A closing peer used to get its sends one TSN at a time. That kept them off a forgotten TSN, but not off the SSN of a forgotten send beyond a hole. Such a send was acknowledged, and never delivered.
A peer with no gap, and one whose SACKs of a gap are lost, send the same SHUTDOWNs (`OnProbation.KnownBugPeerThatCloses*`). Left to try: give it a gap, by a fragment far ahead that completes no message, so that it must SACK.
That would serve only a peer that waits out the quiet time.
One that gives up sooner can have no send confirmed. Its SHUTDOWN acknowledges the TSN whether our chunk or a forgotten one came first, and the SACK that lists the duplicate may be lost.

**What is left cannot be mended:** a packet that outlives the quiet time, when the SACK that lists the duplicate is lost too (`AfterTheQuietTime.KnownBug*`), or comes after one that has confirmed the send.

1. The WAL is honest. At any time later we send the next TSN, and the peer takes it. The primary dies, and so misses the SACKs of that moment.
2. The same, but the WAL was old, and a forgotten send with that TSN reaches the peer just before ours.

The successor has the same state in both, resends, and gets the same SACK. If it confirms the send, the second breaks promise 2. If it fails the association, the first shows the peer an ABORT for the crash of one machine, against promise 3.
So every rule needs a bound on a packet's life, and within that bound it must either wait or fail honest associations at a lost SACK. The other ways out do not help:

| idea | why not |
| --- | --- |
| Write ahead a bound on the TSNs that may be sent | It is put back with the WAL. And SCTP cannot skip to a bound, since the peer waits for every TSN before it |
| Return the doubtful send, and let the association go on | The peer's stream may wait for that SSN for ever, so every later send is as doubtful |
| Send at once, and return what is not proven | The peer could join a forgotten fragment and a new one into a message that nobody sent |
| Keep the WAL's end in `/run` | It would spare the wait after the crash of a process. It proves nothing after a power cut, and so is no mend |

Attacked: the rig found "protected" said in the quiet time, and scripted peers the two losses of one TSN at a time. They also found that a later switchover or takeover began the two minutes again, so that a duplicate showed the peer an ABORT (`*AfterAChangeOfRoles`). All are mended.

**How it ended.** A `Shared` WAL is not resumed [without the mate's](two-disks.md), and after a crash of the process [the machine knows](revealed.md) whether it was put back. So the limit above needs a lone primary's WAL, a boot, and a packet that outlives that boot by 4 s. The quiet time and the two minutes apply only after a boot.

**Later.** A lone primary's WAL is now [resumed only if it is proved](resumption.md), and the quiet time and the two minutes are gone. The limit needs a power cut of a whole pair whose disks forget.
