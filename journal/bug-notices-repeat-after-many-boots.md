# Committed notices come again after many boots

**Found by** the storms of `overlap.py --sealing`, and again by the outside check of the record (record-5). Status: mended.

**How it shows.** While a spool waits for one machine, the other boots twenty times. 27 to 30 `SendFailed` then come again, flagged, after their commit was accepted. With ten boots none does.

**Cause.** The library remembered what it had returned for only 16 lineages. [sends-in-doubt.md](sends-in-doubt.md) has an attempt that failed.

**Fix.** There were three limits of 16, and the earlier attempt had met only one. The library forgot its losses and what it had returned. `Kept` listed only the latest seals. And a seal lost its owners' last requests once 16 others had followed it, even if they were all made in the same turn.

A seal now keeps its owners, and is listed, for as long as its spool is not released. The library remembers as many lineages as the pair keeps seals, which is 1,024.

To forget a lineage when its spool is released would take less memory. But the library would have to go on asking about each, for an event that takes two failures.

**Cost.** A process keeps a record of each lineage that it has outlived: its checkpoints, and about 200 bytes for each association.

**Tests.** `Spools.NoticesComeOnceThoughFortyLineagesEndBeforeTheFirstIsSealed`, and `tests/outside/core/notices_repeat_after_many_boots.py`.
