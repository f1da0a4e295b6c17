# A former store came back, and the primary went on in it or resumed its WAL by it

Review: new. Found by a tester, in attacking [the fix for the standby](bug-former-arbiter-returns.md). Status: mended, but for a limit.

**How it showed.** The arbiter ran on an empty folder. The primary restored the record there and was paused, and the standby took over. Then the arbiter ran on its own folder again.
The primary woke, found the record that it knew, and served beside its successor. Or both processes died, and the first resumed its WAL by that record (3 of 10,000 seeds of `resets`).

**Cause.** The standby could take over by a restoration of which the primary had not heard, and of which its disk knew nothing.

**Fix.** [A restoration names no standby](bug-arbiter-reset-twice.md), so the primary knows of it before anybody can take over. Each restoration gives the record another *home*, and each batch of the WAL
tells the home that it was written under. The standby is admitted, and the WAL struck from the record, only once the disk has the new one, or the marks that revoke its segments. The restoration itself does neither. And a WAL is resumed only by a record with its home.

A node that starts upon the former store may end the lineage there. So a later lineage outranks an earlier one, whatever their sequence numbers (`resets`, seed 910202809 then).

**Tests.** `WalAfterARestoration.*`, `*BadDiskBeforeARestoration.*`, `ArbiterThatReturnsToThePrimary.*`, `*HasTheLineageEndedForGood`, the simulator's class `resets`, `tests/model/resets.pml`, and mutants.

**Cost.** Eight bytes in each batch, which c223497 ignores. Protection returns one sync and one swap later after a reset. If the primary dies between the restoration and that sync, the lineage ends, and its WAL is spooled.
If its disk begins to hang just then, or can neither mark nor erase, traffic waits for it even though the mate is there, and even with `wal.optional` (`WalAfterARestoration.KnownBugThatHangsStopsNothing`).
To go on would leave a WAL that the former store resumes, [as when the arbiter is away](bug-both-machines-die.md). Beside a standby a disk that is known to hang is not tried again, so the window is the first 2 s of a hang under load, and all of it on an idle gateway.
A hang that began while the arbiter was away has stopped traffic already, and a new arbiter does not end that.

**What failed.** A count of restorations as the home: the model found two tries with the same. A primary that believed the former store at once: its mate had ended the lineage in the other (seed 910201018 then).
A restoration that struck a WAL whose marks had yet to land: the former store then resumed it.

**Limits.** A node of c223497 keeps none of these rules.
A store that is put back under its own identity while both gateways are down, to before a takeover and with no restoration since, shows the former primary just what it would see if there had been no takeover.
No rule can tell those apart, so the runbook demands a new identity (`WalOfAFormerPrimary.KnownBugIsNotResumedByAStoreThatWasPutBack`).

Attacked: by tests, a sweep of disk faults against the moment of a reset, the simulator and real processes. A full disk at a restoration stopped the pair for good, and so did a hanging one that was being tried again (both mended). Those mends held against crashes at eleven moments after the restoration, with either store, and a disk that recovers.
A variant of `resets`, with a bad disk at every restoration and a power cut after it, had a stale WAL resumed in 2 of 4,000 seeds, because `wal.optional` did not wait for the marks.
That is mended, by unit cases; the variant was not run again. 1,500 new seeds of `resets` pass, and so do the rig's three `put-back` scenarios. The model fails without each of its five rules.
Attacked again on the real programs, with a full, frozen or broken disk around a reset, with and without `wal.optional`, and then a power cut and the former store: no WAL was resumed that lacked a SACKed message.

**How it ended.** [Both machines now write the log](two-disks.md), and a `Shared` WAL is not resumed without the mate's, whatever the store says (`WalOfAFormerPrimary.IsNotResumedByAStoreThatWasPutBack*`). Its disk may also hang through a restoration. The limit above remains only for a WAL that ends in `Sole` although a standby took over, which needs a standby whose own WAL was bad or still filling.

**Later.** [The primary's note](resumption.md) now names any standby that could have taken over, so that case is mended too (`AfterARollback.OfTheArbiter*`).
