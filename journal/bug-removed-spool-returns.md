# `spool remove` was forgotten while the spool waited for a machine

Found by the outside test of the operator's tools (operator-2). Status: mended.

**How it showed.** The command said that no application would get the messages. The absent machine returned, and the application got all 100. If the removed copy was the latest, an older one was sealed, and 100 committed messages came again.

**Cause.** A removal names one file. Before the seal, a file is also the evidence that older copies are out of date, and the seal saw only what was left.

**Fix.** The command goes by the primary's seals.

- It refuses a spool whose lineage is not sealed, and names the machine to start or give up.
- If no primary answers, it cannot know. It then leaves an empty spool with the same head, which still supersedes older copies and passes the releases on.
- It refuses to remove a partial copy before the one that it continues, since only the partial one says which of those messages were committed.
- What it says is left comes from the seal, and no longer from which nodes answer.

We first meant to refuse without a gateway too. That would have left no way to empty a retired machine.

**Cost.** A script that removes a waiting spool must give the machine up first. After a removal without a gateway, `hitless clean` keeps the folder, since the empty spool is in it.

**Tests.** `test_it_cannot_be_removed_while_it_waits`, `SealsEvidence.EmptyCopyOfARemovedSpoolStillSupersedesTheOlderOnes`.
