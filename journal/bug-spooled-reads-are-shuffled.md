# A spool of retained reads was shuffled

Found by the outside test of the commands' fixes. After two power cuts, 1,000 reads of one stream were exported, imported and fed back with 18 jumps.

**Cause.** A spool sorts its sends by number, and all blocks of one second have the same. The sort was not stable.

**Fix.** It is stable. **Test.** `Retaining.TheBlocksOfOneSecondAreSpooledInTheirOrder`. **Cost.** None on the data path.

The next outside test found the runs of several programs shuffled still, since a run's number is random. The export now orders the blocks by their contexts, which mends stored spools too (`SpoolExport.HasRetainedReadsInTheOrder*`).
