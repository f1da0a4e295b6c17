# A stream's newest messages were spooled out before its older ones

The timed waits were replaced: [a spool is sealed before it is read](seal.md).

Found by the outside check of the clients' records. Status: mended.

**How it showed.** The primary lost power while a standby was catching up. The application got the standby's spool at once, and about 8,700 older messages of the same streams when the primary had booted.

**Cause.** A snapshot restates the newest messages first. So a partial copy lacks the oldest, and it was offered like any other.

**Fix.** While the mate is away, a lineage whose latest copy is partial is held back for ten minutes, which covers a server's boot. After that it is offered, and says `damaged`.
To hold it for ever would keep the messages from an application whose other machine is gone for good. A flag alone would leave the order to each application.

A spool also sorted an association's sends by their numbers, whose top bit marks a relayed one. So a worker's relayed sends came after its later ones. They are now sorted as their writer numbered them.

**Tests.** `PartialSpool.*` and `SpooledSends.*`.

**Cost.** Those messages, and the application's later spools, wait up to ten minutes.

## Messages behind a hole

A later outside check of the record lost some packets just before the standby failed. Its spool gave the messages behind the holes, and the primary's later spool the ones before them.
A copy that is not exact, and has such messages, is now held back in the same way (`Spools.WithAMessageBehindAHole*`). The first attempt exempted a copy with no successor, and changed nothing: that is said of an epoch, so it holds for a dropped standby's copy too.

**What is left.** With spares, such a spool also waits for any machine that has ever lost a side. Nothing lists those, and an idle spare without a spool never calls. So it waits its ten minutes though every machine is up
(`spares` seed 2703141037 at 5876588a, and `*IsBackWithNothing`). A fix needs their names in the record, and a call from each. It has not been tried.

The outside test of that fix showed its cost: a lone primary's own spool waits too, in vain, since a copy does not say whether it was the primary's. We keep the fix, because it trades disorder for a delay (`LastSpoolWithAHole.*`).
To exempt the last primary's copy would not be enough, by reading: a mate that follows it may have received the missing packet before the primary's disk had it. That has not been built.

## A fetched spool forgets its holes

Found by reading. Status: open. `CutHead` copies a head field by field, and leaves out `has_holes`. So only the machine that made a spool holds it back (`Spools.KnownBugFetchedWithAHoleWaitsForAFormerHolder`).
To copy the field is one word. But with spares, more spools would then wait their ten minutes in vain, so it belongs with a fix of that wait. It has not been tried.
