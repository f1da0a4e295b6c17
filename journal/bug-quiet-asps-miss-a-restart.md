# Quiet ASPs kept dead legs after a quick restart, and a new ASP took another's context

Found by the outside test of the connectors: connectors-7, connectors-8.

**How it showed.** An STP was back, empty, within a second, and discarded 120 to 155 of 1,500 DATA. An ASP that dialled during a move was granted a context whose owner was then shut down.

**Cause.** Only the leg that had sent learned of the restart. A peer without a replay was ready at once.

**Fix.** When a backend has forgotten one association, each older M3UA leg is sent a BEAT, and counts as moving until that is answered. To move them all would have listed every peer's copies for one lost ABORT. A new ASP waits while others move.

**Test.** `Placing.QuietAspIsProbed*`, `Placing.NewAspWaits*`.

**Cost.** A backend sees a BEAT that no peer has sent.
