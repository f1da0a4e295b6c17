# A woken twin got an `Up` or a `Down` that the other had committed

**Found by** the storms of the outside check (K16).

**How it showed.** The owner was paused with both in its library. Its twin took over and committed them, and the lineage ended with the machine that knew this away. The woken owner got them ahead of its `Lost`, unflagged.

**Cause.** Only messages and failure notices [waited for the seal](sends-in-doubt.md#a-silent-owner-waits-for-the-seal).

**Fix.** Unless a seal shows that it was the last owner, the instance is not told of an association whose `Up` it had not received. A spool gives the `Up` of each that has left something. Every other delivery ahead of the `Lost` is flagged.

The `Down` of an association that it does know still comes. It must hear of that end, whoever else has, and would otherwise get the library's `Down`, which says less.

A message reaches both twins only in [the two limits](breaking-the-last-copies.md#the-two-limits): the batch in hand, and the loss of every copy that shows the deposition.

| option | why not |
| --- | --- |
| Hold them until the seal, like notices. | Nothing of an ended lineage may follow `Resumed`, and new calls would wait for an absent machine. |

**Cost.** While a machine is away, an association that opened in the last moment and carried nothing is never reported. That was always so for an instance that starts later.

**Tests.** `OwnerWhoseTwinHasTakenOver.IsNotToldOfAnAssociationWhoseUpThatHasCommitted` and `.GetsADownFlaggedThatThatHasCommitted`.
