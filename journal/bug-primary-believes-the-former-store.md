# A former store came back, and the primary went on in it or resumed its WAL by it

Review: new, found by an attack on [the fix for the standby](bug-former-arbiter-returns.md). Status: partly mended.

**How it showed.** The arbiter ran on an empty folder. The primary restored the record there and was paused, and the standby took over. Then the arbiter ran on its own folder again.
The primary woke, found the record that it knew, and served beside its successor. Or both processes died, and the first resumed its WAL by that record (3 of 10,000 seeds of `resets`).

**Cause.** The standby could take over by a restoration of which the primary had not heard, and of which its disk knew nothing.

**Fix.** [A restoration names no standby](bug-arbiter-reset-twice.md), so the primary knows of it before anybody can take over. Each restoration gives the record another *home*, and each batch of the WAL
tells the home that it was written under. The standby is admitted only once the disk has the new one, or has failed and had its segments revoked. And a WAL is resumed only by a record with its home.

A node that starts upon the former store may end the lineage there. So a later lineage outranks an earlier one, whatever their sequence numbers (`resets`, seed 910202809 then).

**Tests.** `WalAfterARestoration.*`, `ArbiterThatReturnsToThePrimary.*`, `*HasTheLineageEndedForGood`, the simulator's class `resets`, `tests/model/resets.pml`, and mutants.

**Cost.** Eight bytes in each batch, which c223497 ignores. Protection returns one sync and one swap later after a reset. If the primary dies between the restoration and that sync, the lineage ends, and its WAL is spooled.
If its disk begins to hang just then, or can neither mark nor erase, traffic waits for it even though the mate is there, unless `wal.optional` is set (`WalAfterARestoration.KnownBugThatHangsStopsNothing`).
To go on would leave a WAL that the former store resumes, [as when the arbiter is away](bug-both-machines-die.md). A disk that is known to hang is not tried again, so the window is the first 2 s of a hang under load, and all of it on an idle gateway.

**What failed.** A count of restorations as the home: the model found two tries with the same. A primary that believed the former store at once: its mate had ended the lineage in the other (seed 910201018 then).

**Limits.** A node of c223497 keeps none of these rules.
A store that is put back under its own identity while both gateways are down, to before a takeover and with no restoration since, shows the former primary just what it would see if there had been no takeover.
No rule can tell those apart, so the runbook demands a new identity (`WalOfAFormerPrimary.KnownBugIsNotResumedByAStoreThatWasPutBack`).
A former store can also resume a WAL that was given up without waiting for the disk, if the marks have not landed by the crash: with `wal.optional`, or if the restoration itself struck a WAL that was being revoked.

Attacked: by tests, a sweep of disk faults against the moment of a reset, the simulator and real processes. A full disk at a restoration stopped the pair for good, and so did a hanging one that was being tried again (both mended). Those mends held against crashes at eleven moments after the restoration, with either store, and a disk that recovers.
With a bad disk at every restoration and a power cut after it, 2 of 4,000 seeds of `resets` met the limit of `wal.optional`. The model fails without each of its five rules.
