# NGAP was not known by its port if its payload protocol was a wrong one

Found by the outside test of the connectors (connectors-12). Status: mended.

**How it showed.** Both ends wrote 60 in the wrong byte order. A restart brought no replay and no Reset, and the successor read an old UE's message.

**Cause.** The opening and the port counted only for the identifier 0.

**Fix.** They count for any identifier that we do not know.

**Tests.** `Recognition.AnUnknownPayloadProtocolCountsAsNone`.

**Cost.** None.
