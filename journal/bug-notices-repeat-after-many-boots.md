# Committed notices come again after many boots

**Found by** the storms of `overlap.py --sealing`, and again by the outside check of the record (record-5). Status: open.

**How it shows.** While a spool waits for one machine, the other boots twenty times. 27 to 30 `SendFailed` then come again, flagged, after their commit was accepted. With ten boots none does.

**Cause.** Probably that the library remembers what it has returned for only 16 lineages. [sends-in-doubt.md](sends-in-doubt.md) has an attempt that failed.

**What a fix needs.** To keep a lineage's record until its spool is released.

**Test,** expected to fail: `tests/outside/core/notices_repeat_after_many_boots.py`.
