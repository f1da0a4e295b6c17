# A lone primary with an older arbiter got no spare

Found by the outside check of the clients' record. Status: mended.

**How it showed.** The standby died, and the arbiter came back older before a spare had claimed its side. The pair stayed unprotected.

**Cause.** A primary cannot restore the record without a mate, so it posts an offer. It did that only in a store without any record.

**Fix.** The offer also replaces a record of the same cluster that is earlier than the primary's own. It takes twice `cold_start_after_ms`, as before, in which that record must not change.

**Test.** `Pair.LonePrimaryCallsASpareThroughAnOlderArbiter`.
