# `drain` consented to the loss of a copy that a joining node had yet to spool

Review: new. Found by a tester. Status: mended.

**How it showed.** A standby was paused, and its primary came back with an empty disk and began another lineage. The standby woke with a full or frozen disk while the arbiter was away.
It stayed `joining`, with the last copy in its memory. `drain` said "may be stopped", and the stop lost 6,442 SACKed messages.

**Cause.** A node spools only on the arbiter's own word, and `spool_only_in_memory` counted a copy only [from then on](bug-spool-whose-write-hangs.md).

**Fix.** It also counts the copy of a joining node, if no WAL has it and the record, or the primary's reading of it, is of another lineage. The pair does nothing differently.

**Tests.** `CopyOfAJoiningNode.*`, and a mutant.

**Cost.** While the arbiter is away, `drain` waits for 30 s on such a node and then refuses, even if its disk is sound and the stop would have spooled the copy. `--force` goes on after that wait.

**Left alone.** A joining node whose lineage lives drains at once, as before. The status lists no spool until one is begun; it has the row `UNSAVED`.

Attacked: a joining, catching-up or deposed node whose lineage lives drained at once, also with the arbiter away or wiped, or the link cut. The first case is refused after 30 s, and loses nothing.
