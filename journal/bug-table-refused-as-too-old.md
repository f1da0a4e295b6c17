# Two gateways of version 2 refused the table as too old

Review: new. Found by the outside test of the record. Status: mended.

**How it showed.** An application committed its table at a fresh `Resumed`, as the guide says, and got `kGatewayTooOld` in 10 of 14 restarts after a double failure.

**Cause.** A new primary looked at its mate's version only after its first turn had told the applications. That `Role` then stood for up to 50 ms.

**Fix.** The node looks before it serves, and a change is announced at once.

**Tests.** `TableOfAPair.IsOffered*`.

**Cost.** None.
