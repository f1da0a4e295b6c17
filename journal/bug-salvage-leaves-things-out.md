# Four gaps in the salvage of a damaged WAL

Found by the second outside test of the record. Status: mended. Since [the parity](bug-bad-sector-costs-its-batch.md), the first three take more than one bad block.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| 16 KiB of damage cost all 4,080 messages behind it. | An association was named only within 4 KiB of its opening. | The batches name all associations in turn. | `BadStretchOfTheWal.*` |
| 600 released messages came again from the mate's copy. | The salvage skipped the facts of releases. | It gathers them. | `*ForgetsNoReleaseBehindIt` |
| On a full disk a damaged segment stayed, and was spooled again at a later restart. | Its folder could not be made, and no removal was tried twice. | It is then renamed in place. A failed removal is tried each second. | `*RemovalThatHasFailedIsTriedAgain` |
| One power cut in six gave `SpoolDamaged`, with nothing lost. | What lay behind a torn write counted as salvaged from damage. | It is spooled without that word. | `*IsNotWhatATornWriteIsCalled` |

**Cost.** The names add up to 1.6% to the WAL. With 2,000 associations a round of them takes about 20 MB, so one that ends sooner is named only at its opening.
