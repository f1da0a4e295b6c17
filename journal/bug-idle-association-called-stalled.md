# An association with an empty queue was called stalled

Found by the outside test of the clients, in a fix of ours.

**How it showed.** With `peer_send_memory` spent by its other associations, `stalled_ms` of an idle one reached 10 s while its peer read 2,400 messages. The examples abort at 4 s.

**Cause.** Only 64 confirmed chunks counted as progress, and that association had fewer to confirm.

**Fix.** To confirm all that waited is progress too.

**Test.** `Stall.PeerThatConfirmsAllThatWaits*`.

**Cost.** None.
