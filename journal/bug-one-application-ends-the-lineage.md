# Nine bytes from any application ended every association

Review: B18. Found by an outside review. Status: mended.

**How it showed.** An application sent `LineageEnded`, or an `Attach` that was ahead of its empty mailbox. A healthy pair made a cold start, and the other applications lost all their associations.

**Cause.** The server took the application's word. It had to take something, because an application may be the only witness of a forgotten commit.

**Fix.** Gateways seal how far a mailbox has got, and which lineage they serve, and the library hands these [vouchers](../src/mailbox/README.md#moving-to-a-new-lineage) back.
A word ends the lineage only if a voucher bears it out, or if every application says the same. Otherwise it ends only that application's own associations, with "messages may be missing", and is not served.

**Test.** `OneOfTwoApplications.*`, `Refusals.OneApplicationsWordEndsOnlyItsOwnAssociations` and `Vouchers.*` for the liar. For the honest witness, one of two: `Lineages.NodeThatResumesFromAnOldWalIsFoundOut`, `Lineages.OwnerThatHasOnlyReceivedSince*`,
`Lineages.NodeThatServesAnEndedLineageIsToldSoOnceItIsTheOnlyOne` and `Workers.OneThatHasSeenMoreOfItsOwnSeatShowsTheStateToBeStale`.

**Cost.** Four frames have a field more, which older readers ignore. An attachment costs an HMAC and 49 bytes in each turn that accepts or offers something.
An honest witness can lack proof: its library is older, or the gateway that it last heard was; the node has no key under which the library saw a later lineage; the later lineage is of another cluster and does not name this one; or all that was forgotten is a change of owner.
If it is one of several and the others do not say the same, it waits for a restart (`stale_state`), and its successor is where it would be had it [restarted anyway](../docs/concepts/failures.md#what-cannot-be-detected), but for the `Down`s that tell it.

**Failed attempts.** The first fix believed one application while the node had doubts of its own: for ten minutes after a resumption or a restored record, and while nothing confirmed it. A single gateway has those after each start.
A voucher cannot name the owner's predecessor, because a liar can bid again under that name, and so make a sound mailbox look old. A new mailbox for the witness alone would need a lineage and a spool for each application.

Attacked: no voucher could be made to end a sound lineage, by reading. Two honest witnesses fared badly, and both are mended.
The library kept only the first seal of a lineage, so it had no proof once the pair's key had been changed. It now keeps each seal, and offers all: `LineagesAndKeys.*`.
A worker without proof kept its seat. Once the others' offers had caught up, it resumed past its own `Down`s, and was told nothing. Its word now begins a generation: `Workers.OneThatHasSeenMoreAndHasNoProofDoesNotResumeLater`.
That had [a cost of its own](bug-worker-without-proof.md). Otherwise it held through 50 reconnections, 10 terms and 1,000 changes of the key.
