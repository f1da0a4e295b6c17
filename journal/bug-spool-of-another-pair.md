# `hitless spool` gave another pair's messages

Found by the outside test of spares (fleet-4). Status: mended.

**How it showed.** On a machine of one pair, `spool export` with the file of another gave the first pair's messages, and the documented pipe imported them into the second.

**Cause.** A machine keeps another pair's state in a folder of its own. If that did not exist yet, the commands fell back to the machine's own `state_dir`. A spool does not name its pair.

**Fix.** The folder's note names it. The fallback is taken only if that note does not name another pair. And `spool list`, `export` and `remove` refuse any folder whose note does, which also covers two files without `[spares]` that share a `state_dir`.

**Cost.** None.

**Tests.** `SeveralSpools.OfAnotherPairAreNotExported`, `SeveralSpools.OfTheMachinesOwnPairAreNotTakenForThoseOfAPairThatItNeverServed`.
