# A program that discards its work at `Deposed` lost failure notices

**Found by** the storms of the outside check (K8). Only the guide had been changed.

**How it showed.** A notice that had waited for the seal came amid an ownership, and the program was deposed before its commit. It discarded the notice with its other uncommitted work, and the library never gave it again.

**Cause.** The library counted its own notices as told once they were taken.

**Fix.** Told means committed. Without `auto_commit`, such a notice now has a `sequence`, and the next commit consumes it (`client::LateNotices`). Until that is accepted it stays parked in the pair, and it comes again behind a `Deposed` or a `Lost`.

The `sequence` is what makes this safe for programs of 3.0.0, whose guide says to keep the notices that have none. They now discard this one, and so have it once.
A notice that comes between two ownerships still needs no commit, since none can be made. No `Deposed` can cut off that work.

| option | why not |
| --- | --- |
| Give it again, and leave its `sequence` zero. | A program that follows the guide would have it twice. |
| Let only a `Progress` for its association consume it. | That association has long ended, and a worker may not name it. A program that never does would get the notice again at every deposition. |
| Defer those between two ownerships until `Resumed`. | A twin may never get one. |

**What the fix broke.** The outside test of these fixes found that a deposition withdrew the parked copies at once, so the notices died with an owner that was killed before its next `Receive` (copies-1). They now stay parked until they have come again.
The library also dropped every `Progress` for a late notice's association. A gateway's notice of a later send to that one could then never be consumed, and a worker never yielded (the simulator's `relays`, seed 6200007230). It now drops only those beyond the worker's share.

**Cost.** The library copies each late notice once more. A program that acts on one at once, and is deposed before a commit, gets it again, flagged, as it does a gateway's.

**Tests.** `LateNotice.*`. The simulator's application keeps one only with its commit.
