# After an old WAL, things vanished without a word

The comparison of logs and probation were replaced: [nothing resumes without proof](proof-only.md).

Review: B11. Found by an outside review. Status: mended.

A WAL that has lost its last second looks like one whose machine lost power a second earlier. What it forgot cannot be brought back. But we claimed more than we knew, in five ways.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A commit, a message or an association vanished, and nobody was told | There was no notice unless a peer or the application knew better | The event `WalResumed`, to each process that owns the mailbox, through any change of roles | `tests/client/test_old_wal.py` |
| Its spool was called exact | It had all that the record had heard of | No WAL is exact, nor any copy of a lineage that was resumed | `OldWal.MakesNoExactSpool`, `OldWal.ThatWasResumed*` |
| `maybe_seen` was missing after a switchover | Only the primary that had resumed knew of it | The store knows | `OldWal.HasWhatItForgotOffering*` |
| A TSN was used again | 16 bare SHUTDOWNs were believed, or one SACK that may have been late | The first end the association. A SACK must list our question as a duplicate | `OnProbation.NoNumberOfBareShutdowns*`, `OnProbation.SackFromBefore*` |
| An association hung for good | One late DATA ended the inbound probation | Every hole is watched for 8,192 TSNs | `OnProbation.PacketsFromBefore*` |
| The same, in 4 of 30,000 seeds after that fix | A late DATA beyond the hole became the chunk that we watched, and never came again | A later chunk that the peer does resend takes its place. At first it did so at once, and reordering then hid a true witness; now only after a whole burst | `OnProbation.LatePacketBeyond*` |

The simulator no longer excuses a false `exact`, and no longer waits for old packets to be gone. It excuses a forgotten message, send or flag only once the application has been told.

**Cost.** The commonest spool is no longer exact, so its messages are flagged, and a stale standby's copy is read with it. A lineage that was once resumed flags a few more deliveries after later takeovers.
The first new send may wait one more round trip, or 16 for a peer that lists no duplicates. A closing peer that never SACKs does not get the sends that are waiting. A resumed association takes the slower path for its first 8,192 TSNs.
`Attached` has one more field; an older library ignores it, and so tells nobody.

**What cannot be mended.** Take a lone primary that confirms something, and whose WAL is then put back. Take another that lost power just before it would have confirmed that.
The disk, the record and a restarted application are the same in both, and so is a peer that has no cause to speak. So the notice cannot say *what* is missing, and it comes after honest restarts too.
[failures.md](../docs/concepts/failures.md#what-cannot-be-detected) lists what follows from that. That a send which was called *never sent* could yet arrive was [a bug of its own](bug-never-sent-is-revived.md).

What a second copy has is [kept](bug-standby-frees-what-the-wal-forgot.md), [even in parts](bug-message-split-by-old-wal.md). A forgotten send that is still in the network is [a bug of its own](bug-forgotten-send-takes-a-tsn.md).

Attacked: each version resumed the other's WAL in turn, under either library. The Python package of c223497 failed on the new event with this library (`KeyError: 14`), and lost that batch of events.
Now a program whose `hitless_options` is of the earlier size does not get it: `test_a_program_that_was_built_before_the_notice_does_not_get_it`.
