# Fragmented memory can exceed the limits that are set

Review: E28 of [the ledger](ledger.md). Found by the authors, whose documents admitted it. Status: mended.

**How it shows.** Of 128 MiB of small messages one in 32 stays, and 128 MiB of larger ones follow. The process then has over one and a half times what it holds.
A rejoin also needs room for two copies, as it must, since the old one may be the only second copy. A machine that is sized by `receive_memory` and `send_memory` alone can have its gateway killed.

**Cause.** The limits count messages, and nothing moves a payload, so one survivor keeps its whole slab.

**A fix** needs payloads that can be moved, or limits that count resident memory. Neither was tried. Slabs of one page, the smallest there are, were tried, and still fail the test.

**Test,** expected to fail: `Allocator.KnownBugAFewPayloadsThatStayDoNotPinTheMemoryOfAllTheirSize`.

**How it ended.** Payloads still do not move. The host asks the allocator what it wastes, and all beyond 16 MiB is taken off the room that windows offer, up to seven eighths of the limit. The reserve for probes stays whole, so waste closes windows and ends no association. Tests: `Allocator.MemoryThatAFewPayloadsPinCountsTowardsTheLimit` and `ReassemblyMemory.WastedMemoryIsOfferedToNobody`.
