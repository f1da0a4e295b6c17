# A deposed owner begins more batches before it hears of that

**Found by** the outside test of the libraries' fixes (copies-4 and copies-5). Status: open. No fix was built.

**How it shows.** If only the owner's packets to the primary are lost, it goes on for some 70 ms after its twin has the mailbox: up to 140 messages reach both. If `hand-over` or `skip` falls into a pause of under three pings, one more batch does. The old owner's are not flagged, and its commits are refused.

**Cause.** The library counts its silence from what it has heard, and the gateway from what *it* has heard. `Deposed` is stuck behind unacknowledged deliveries. The operator's commands depose at once, and `Receive` does not read the socket first.

**The fix that looks right.** The ownership becomes a lease. `Role` echoes the last ping, the library counts from when it sent that, and the commands wait for the owner's word or for the lease's end.
A `Role` queues behind the deliveries, so a backlog on a slow network would pass for a silence. That needs a measurement at the rated load.

**Tests.** `[muted_owner_reads_on]` and `[paused_owner_is_handed_over]`, which fail by chance.
