# `hitless exec`: a successor read a peer's new association before the end of its old one

**Found by** the outside test of the connectors. While no program ran, an ASP sent 3,000 messages, shut down and connected anew. osmo-stp granted the new registration, then read the old end and deleted the AS. All later traffic of that ASP was dropped.

**Cause.** A listener was offered both associations, and they were fed in turn. Only an SCTP restart, or a one-to-many socket, kept them in order.

**Fix.** `Rejoins` holds a new association's messages while the successor works through an earlier one from that address, to that port, whose end was in the backlog. It gives up after a second without progress, since the program may never read that socket.

**Cost.** The new association waits for the old one's backlog and up to 100 ms more. So do other new peers behind the same address.

**Test.** `test_a_peers_new_association_is_read_after_the_end_of_its_old_one`.
