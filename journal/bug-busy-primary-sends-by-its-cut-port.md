# A busy primary sent through its own cut port

**Found by** the outside test of networks and the verdict (reports-3). The standby held the floating address, and the primary's port was cut. A light load went on through the standby. A heavy one left by the cut port, and the associations failed.

**Cause.** A heavy load leaves from the primary unless the verdict blames that machine. A machine is never blamed for a peer that takes only its mate's address, since those answers pass both ports.

**Fix.** `Egress::ReachesPeers` also asks whether such a peer has answered the mate and not this machine for three rounds. That holds for `SparesLink` too.

We did not ask for a recent pass of every check. Those are untested for a moment after each rejoin, and on an overloaded machine. The whole peak would then cross the link, on sites without a floating address too.

**Test.** `BusyPrimary.SendsThroughTheHolderOfAFloatingAddressOnceItsOwnPortIsCut`.
