# A cold start in a former store ran beside a later lineage

Review: new. Found by the simulator (`resets` seed 1930001551 at bf8a1cc). Status: mended.

**How it showed.** The nodes were parted, and B was paused. A ended the lineage in a new store, and began one at epoch 1003. Then the former store came back under its old identity, against the runbook, and A was paused.
B found its old record there, made a cold start at epoch 4, and aborted A's new association. The application had seen epoch 1004, and so proved B's lineage ended. B ended 26 lineages in a second, two epochs at a time, until A woke and went on.
One of 2,000 seeds did this.

**Cause.** Nothing told B of the later lineage until the application did. And that proof ended a lineage without raising the next above it.

**Fix.** The next lineage begins 1,000 epochs above the one that a sealed voucher has shown. In that seed B now ends one lineage of its own and then serves. A yields when it wakes, and spools its copy.

**Tests.** `Pair.NextLineageBeginsAbove*`, and the seed: `test_former_store_begins_no_lineage_beside_a_later_one`.

**Cost.** A's lineage ends, as it would have by a cold start in the right store. The spool of B's short lineage is not exact.

**Limit.** The cold start still aborts A's associations. B has heard neither A nor the new store, so it sees just what it would if A had died and there had been no other store. It must then make one.

Attacked: on the real programs, with the later primary paused, cut off or dead, the other node began above its lineage each time, and nothing SACKed was lost.
