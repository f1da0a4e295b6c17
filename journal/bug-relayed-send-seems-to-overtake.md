# The simulator said that a relayed send had overtaken another

Review: new. Found by the simulator: class `relays`, seeds 22587001099 and 22587002663 at c1eee994. Status: mended.

**How it showed.** "promise 2: letter 960 overtook 721", and likewise 1166 and 998.

**Cause.** The checker was wrong. We suspected the spool, which sorts sends by their numbers, but neither letter was in a spool.
In both runs a cut-off primary still served an ended lineage. The simulated relay draws its targets from all lineages, so it sent on an association that only the new one had. That send came back as never sent within 2 ms.
Later the same process joined the new lineage, and sent on that association again. The ledger took the first send for an earlier one of the stream.

**Fix.** The ledger orders a writer's relayed sends within each lineage. It still fails a send that arrives after it was called never sent.

**Tests.** Those two seeds, at that commit. The product has not changed.

**Cost.** None.
