# A cold start in a former store runs beside a later lineage

Review: new, found by `resets` seed 1930001551 at bf8a1cc. Status: open.

**How it shows.** The nodes were parted, and B was paused. A ended the lineage in a new store, and began one at epoch 1003. Then the former store came back under its old identity, against the runbook, and A was paused.
B found its old record there, made a cold start at epoch 4, and aborted A's new association. The application had seen epoch 1004, and so proved B's lineage ended. B ended 26 lineages in a second, two epochs at a time, until A woke.
One of 2,000 seeds did this. The run's only complaint is that ABORT.

**Cause,** read from the trace. B had heard neither A nor the new store, so nothing told it of the later lineage until the application did. And that proof ends a lineage without raising the next above it.

**Left to try.** Begin the next lineage above the epoch that the application has proved. That would end the repetition, though not the first ABORT.

**Test.** `test_former_store_begins_no_lineage_beside_a_later_one`.
