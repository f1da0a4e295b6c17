# A stranger's flood kept the standby from joining

Review: B27. Found by an outside review. Status: mended.

**How it showed.** Silent connections to the link's port, through a service address, kept a distant standby out for as long as they came.

**Cause.** When 64 handshakes were waiting, the oldest was dropped, whoever's it was.

**Fix.** Strangers displace only strangers. On the link's port those are all but the mate's addresses, and on the applications' port whoever comes in from the peers' network. Within each kind, the address that has the most loses its oldest.

**Test.** `ConnectionsTest.FloodDoesNotPushOutTheHandshakeOfADistantMateOrApplication`.

**Cost.** Twice as many handshakes may wait.

**Not taken.** Hanging up on strangers at once would end a pair whose management network translates addresses.

Attacked: the reproducer was run again, and all three ports were stormed from both sides, 110,000 times in 12 s. The pair stayed protected, and the application attached.
