# An association with an empty queue was called stalled

Found by the outside test of the clients, in a fix of ours.

**How it showed.** With `peer_send_memory` spent by its other associations, `stalled_ms` of an idle one reached 10 s while its peer read 2,400 messages. The examples abort at 4 s.

**Cause.** Only 64 confirmed chunks counted as progress, and that association had fewer to confirm.

**Fix.** To confirm all that waited is progress too.

**Test.** `Stall.PeerThatConfirmsAllThatWaits*`.

**Cost.** None.

## That fix hid a peer that had stopped

The outside test of the clients then let one link spend the peer's memory and stop reading. The idle link's `stalled_ms` stayed at zero, so the guide's shortest program tried again for ever and served nobody.

A refused link with an empty queue now has the stall of its peer's fullest queue, and no more than it has waited itself. To name that queue in `Result::full` would break programs that look for it among their own sends. The test is `PeerWithTwoLinks.*`.

That alone made the guide's program abort the sound link seven times in 30 s, and never the stuck one. So after 2 s of such a stall, the links that had nothing queued may take 64 KiB more than the peer's memory, and one request. The program then meets the stuck link's own refusal.

**Still open.** A refusal for all of `send_memory` has no stall. Any figure there would have the program abort whichever peer it was answering.
