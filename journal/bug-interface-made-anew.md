# An interface that was made anew was never used again

Review: B60. Found by an outside review. Status: mended.

**How it showed.** After `ifdown` and `ifup` of a VLAN, the log repeated `No such device` for good. A flushed address stayed away for up to 10 s.

**Cause.** The interface's index was looked up once, and addresses were added only along with an announcement.

**Fix.** The kernel's thread looks up the name every 0.1 s, and sets up a new interface as it did the first, with the fence before any address. Packet rings follow. Held addresses are added again as often.

**Test.** `HostChanges.InterfaceThatIsMadeAnewGetsItsAddressAndItsFence` and `HostChanges.AddressThatSomethingHasRemovedIsSoonBack`.

**Cost.** The rings' part was checked by hand, and has no test. Ten more wake-ups a second. A new interface with another MTU is not noticed by the rings' senders.
