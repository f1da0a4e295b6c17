# A slow backend's death lost what its kernel had acknowledged

Found by the outside test of the proxy: proxy-1, K2, K4.

**How it showed.** A backend that was over a minute behind was killed. 167 of 2,500 messages were neither read nor listed. A message also counted as read once its leg had closed in order.

**Cause.** A copy aged from its queuing, and a close stood for a receipt.

**Fix.** A copy is [held by the backend's window](proxy-copies-by-leg.md). A closed leg is watched for `retain_ms`, or for 10 minutes if it had unread messages, and is listed if its backend dies meanwhile.

**Test.** `Windows.*`, `Copying.CopyIsHeld*` and `Copying.ClosedLeg*`. The simulator's backends also hang, but its first 200 seeds miss a proxy that holds nothing.

**Cost.** The ring is `dead_after_ms` and 3 s longer. Each active leg costs one inspection a second. A peer's close reaches the backend up to 1 s later.
