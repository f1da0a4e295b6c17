# Requests were released into a Diameter link that was being reopened

Found by the review of the design: B1.

**How it showed.** Peers were moved off a freeDiameterd relay and back. 115 of 5,601 requests got no answer, and now none. As a plain server it lost none.

**Cause.** After a failure it routes nothing to a peer until three watchdogs are answered. The replay answered one.

**Fix.** The replay answers each until the peer's first message, and the move waits for the next watchdog.

**Test.** `Bridges.RequestsWaitUntilANode*`.

**Cost.** A move of Diameter takes 20 to 100 ms longer. A node that sends its watchdogs 30 s apart is not waited for.
