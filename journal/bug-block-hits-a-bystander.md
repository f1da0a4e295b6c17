# A block aborted a peer that had merely listed the address

Found by the outside test of the operator's work. Status: mended.

**How it showed.** `block --peer east` aborted west, which listed an unreachable private address in east's network.

**Cause.** The sweep, the admission of a handshake and `--peer` all matched every listed address.

**Fix.** They match the address of the handshake, and confirmed ones. An association that confirms a blocked address later starts the sweep.

**Tests.** `BlockAndResetSpareAPeerThatHasMerelyListedTheAddress`. `BlockOfOneAssociation...HoldsAtItsOtherAddress` demanded that the INIT be refused, which is this bug. It now demands the end once the address is confirmed.

**Cost.** A peer that is blocked by one address, and comes from another, is served until it confirms the first.

**What the outside test of the fix found.** After `block --id`, the peer dialled from its second address, and its messages were delivered. Such a block now takes every address that the association has confirmed, and `BlockOfOneAssociationRefusesItsPeerAtEveryAddress...` demands the ABORT at the INIT again.
