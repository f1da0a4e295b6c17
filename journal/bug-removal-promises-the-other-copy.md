# `spool remove` said that the other machine's copy stays, and it did not

Found by the outside test of the changes to spools and retained reads (spools-2). Status: mended.

**How it showed.** With both gateways stopped, the operator removed the latest spool, and read "Any copy that another machine has of it stays". The other machine's older copy, with 100 unread messages, was then removed unread.

**Cause.** [The empty spool that takes a removed one's place](bug-removed-spool-returns.md) supersedes older copies, as it is meant to. The command still gave the answer from before that change.

**Fix.** Whenever it leaves an empty spool of a whole copy, the command says that older copies may go unread. Those have nothing that the removed spool lacked, except messages that were committed since. To deliver them instead would repeat those.

**Cost.** None.

**Test.** `test_a_removal_without_a_primary_does_not_promise_the_older_copy`. That nothing else is lost is shown by `SealsEvidence.OlderCopyHasNothingThatTheLaterLacksButWhatWasCommitted` and `.EmptyCopyOfARemovedSpoolTakesNoLaterOne`.
