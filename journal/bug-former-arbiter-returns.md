# A standby that had agreed to a restoration took over in the former store

Review: new, found by an attack on [the fix for two resets](bug-arbiter-reset-twice.md). Status: mended.

**How it showed.** The arbiter ran on an empty folder for a while, and then on its own again. Meanwhile the primary had restored the record and dropped its standby, which was paused just after it had agreed.
The standby woke, cut off from its mate, found the record that it knew, and took over. Two primaries served one lineage.

**Cause.** The standby's agreement bound it to nothing. It believed the former store again at once.

**Fix.** From when a node hears that the primary sees the reset too, it takes any store for a reset one but that which the primary names. That ends with the restored record, or when that primary says anything else.

The first version still believed the former store once the primary's next process had knocked there (`resets`, seed 780001341). So a record that is only one swap later does not end it.
The next gave up the primary and then began a lineage upon the former record, to which that primary did not yield. Now [a later lineage outranks an earlier one](bug-primary-believes-the-former-store.md).

**Tests.** `ArbiterThatReturns.*`, `ArbiterResetTwice.LeavesNoRestoration*`, and the simulator's class `resets`.

**Cost.** If the primary dies after both have seen a reset and before it has restored the record, the lineage ends even if the former store returns. The standby cannot tell that from the case above. No format changed.

Attacked: by tests and with `resets`. The mirror case, of [the primary](bug-primary-believes-the-former-store.md), gave two primaries (mended).
