# A spool's reading broke off with no fault, and its reader got messages twice

Leftovers were replaced: [a spool is sealed before it is read](seal.md).

Found by the outside check of the promises (`spool`, seed 270111, at 94afda06). Status: mended.

**How it showed.** Amid the reading of a lineage's second spool, the application got a third `Spooled`. It then got again, flagged, the 274 messages that it had read last.

**Cause.** The first spool had been released, and had left its fragments as a leftover. The second reading merged that leftover with the mate's spool.
The reader released as it went. Once it had released the messages of those fragments, the shelf removed the leftover, and a reading ended whenever one of its spools was gone.

We first guessed that the fetch of the mate's spool changes a serial. That happens only to a damaged spool, and the logs show that the fetch had ended before the reading began.
The removal of a leftover is not logged, so the cause rests on the code, and on a test that breaks off in the same way.

**Fix.** A leftover that is gone has simply ended. A new reading would not have it either.

**Test.** `SplitSpools.ReadingOutlastsALeftoverThatItsOwnReleaseRemoves` reads 18 of 60 messages without the fix.
The seed does not repeat the bug: at f43a2b83, without the fix, it gave 525,709 messages from spools, and none twice.

**Cost.** None. A reading still begins anew if the primary changes or a spool turns out to be damaged, and what was not released then comes again, as the guide says.
