# Failure notices that came twice, or for a send that arrived

A deposed instance is now told exactly which of its requests were carried out, on whichever primary it asks. A worker that has been delivered the failure of its own relayed send does not get it again at `Lost`.
A spool leaves out the sends that living instances have had back.

## How it showed

Random overlapping faults on 2.0.1 failed 25 of 246 runs on notices. I replayed 16 of their scripts, of which 7 showed it again, and sorted each repeated notice by who had it and in which state.

| what the records showed | cause | now |
| --- | --- | --- |
| *Unknown* after `Deposed`, and then either the real notice at the association's owner, or the send at the peer. Up to 85 in a run. | The instance had lost its connection, and learnt of the deposition when it asked to resume. That answer named no last request, so the library returned every send whose acceptance it had not heard. | The mailbox keeps the last request of former owners, as it did of former seats. |
| A live notice, and the same after `Lost`, in one ownership. 100 in a run. | A relayed send's association had become its sender's own. Only plain sends were marked as told. | Relayed ones are marked too. |
| A notice after `Lost`, and the same from the spool. Hundreds in a run, flagged. | The numbers of a worker's requests do not tell them from another's, so the reader left none out. | Each library reports the names of the sends that its application has taken back, with its commits. |
| A live notice at the association's owner, and the same at its sender after `Lost`. | The sender learns of the other's commit by its next inquiry, and the lineage ended first. | Still open. Both have one name, and the sender's is now flagged. |

**A wrong guess.** I first counted as taken back every notice that waited in the library when the lineage ended. The simulator lost one within four seeds: a notice ahead of `Lost` needs a commit, and the application forgets it otherwise.
Only the notices behind `Lost` count.

**What is open.** To end the last case, a sender would have to keep its sends until the spool is sealed, and return them only if that is damaged. They would then no longer follow `Lost`, and would die with their process. That is not built.

**The worker without its `Lost`.** One run of an earlier round, with a busy worker and a takeover, gave no worker its `Lost` within 60 s. Neither its logs nor its script were kept, so it could not be traced.
`BusyWorkerAndATakeover` ends the lineage at 14 distances from the takeover, with and without a newcomer, and each worker gets its `Lost` once. The simulator demands that too.
My guess is that the run's lineage never ended: a takeover, or a resumption after both processes have died, gives no `Lost`.

## Stuck peers that hold all send memory

The refusal named no association, so no stall was measured. To give it the fullest queue's stall at once would have made the guide's program abort whichever sound peer it was answering.
So after 2 s a peer that holds memory is refused as itself, and those that hold none share 64 KiB more. Only when that is used up too does a refusal without an association have a stall.
