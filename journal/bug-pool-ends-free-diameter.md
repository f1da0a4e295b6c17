# The pool brought down a healthy freeDiameterd

Found by the outside test of the proxy: proxy-4.

**How it showed.** That program exits if an association ends before it is accepted. Moving 30 peers ended the survivor, and so did 24 to 37 clients that came and went. Now 221 did not.

**Cause.** A leg that came up after its peer had chosen another backend was closed at once. So was the further check that each departure caused.

**Fix.** A dial that is under way is awaited. A peer's departure causes no check. Whatever is not wanted is closed after 3 s.

**Test.** `Placing.PeersThatLeaveCauseNoFurtherCheck`, `Straying.UnwantedLeg*`.

**Cost.** A peer that is back within 3 s may wait for its port.
