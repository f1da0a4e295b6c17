# A removed application kept its port, and a removed pool its mailbox

**Found by** the outside test of the operator's tools (operator-7 and 8), and the review of the design (A2).

**How it showed.** A port went to a pool by a reload, and all peers were refused while `status` exited with 0. A pool that had left the file kept the pair unprotected after the next takeover, and kept the mailbox from an application of its name.

**Cause.** An order to listen counted for as long as it was stored. A pool's thread never ended.

**Fix.** An order holds its port only while the configuration allows it, which is how the acceptor already read it. A pool that has left the file closes its peers, and each machine ends its thread once its own copy holds nothing for it. A reload that gives a running pool's name to an application is refused, since that would inherit the pool's associations and table.

**What failed, or was rejected.** To end the standby's thread at once would leave the peers with nobody if it took over amid their closes.

**Cost.** While a removed pool has work left, the loop looks through the associations five times a second.

**Test.** `Ordering.ApplicationThatHasLeftTheConfigurationHoldsNoPort`, `operations/retired_pool`.
