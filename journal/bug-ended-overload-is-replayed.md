# A radio node's successor was replayed an overload that had ended

Found by the outside test of radio networks (radio-7). Status: mended.

**How it showed.** The core sent Overload Start, a Configuration Update and Overload Stop. After a restart the node read the Start, and never a Stop.

**Cause.** An announcement was dropped unless the last answered step was the program's own.

**Fix.** It belongs to the program's last step, whatever the peer has asked since.

**Tests.** `Succession.OverloadThatHasEndedIsNotReplayedThoughAnUpdateCameBetween`.

**Cost.** None.
