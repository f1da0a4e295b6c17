# Trying to break the seal

Someone who had written none of the seal, of resumption by proof or of the doubting library attacked them on the real programs. Both judges of `tests/promises` read what clients sent and got.
One loss was found and is mended. Two lesser bugs are open. The scripts that are worth keeping are `overlap.py --sealing`.

## What was found in the product

| what | how it showed | cause | now |
| --- | --- | --- | --- |
| SACKed messages were withheld, with intact disks: 855, 883, 967 and 3,393 in four runs. The application was told of damage, and the messages were kept as a late spool. | A storm on a single gateway with a full disk. Scripts then showed it on a pair, also without a full disk. | A seal named a spool that was not yet on a disk. The next start spooled the same WAL under another id. | Mended in a6d8c4dc. The two scripts that begin with "sealed" failed before it. |
| A spool is called damaged though nothing is lost, and messages whose release was not yet confirmed come again, flagged. | Seed 323. The primary died 18 ms after a release, on a disk whose syncs take 8 ms. | The shelf removes the file once the log says that the release is settled, before that fact is synced. A spool passes on only settled releases. | Open: `Sealing.KnownBugSpoolIsNotCalledDamaged*`. The shelf should remove a file only when the settlement has passed the gate. |
| A worker gets the notice of its own relayed send again at `Lost`, flagged, though it has committed it. | Seed 707. | A deposition clears the library's mark that it was told. | Open: `*KnownBugNoticeThatIsCommittedBesideAnOpenOne*`. |

The random storms had no single gateway, and seldom cut the power twice within the writing of one spool. That is why 120 of them had missed the loss.

## Every run

| runs | of | passed | the others |
| --- | --- | --- | --- |
| 48 storms, seeds 100 to 147 | 66db1ed2 | 41 | 5 were errors of the judges. In 1, a random payload protocol declared NGAP, which an absent application ends. In 1, a stopped worker got SIGHUP from outside, as did a gateway of another run at that instant. |
| 72 storms, from seed 200 | 124db5bd | 67 | 2 ended before a dial. 3 had notices twice, before the library's mending of those. |
| 21 scripts | 66db1ed2 | 20 | Giving up the machine with the later copy was told as damage, as it should be. |
| 25 scripts | 77367ce8 | 21 | That one again. 3 did not start, for an error of mine. |
| 6 storms each with wipes, with an upgrade and on a single gateway | 77367ce8 | 12 | The single gateway's did not start, for an error of mine. |
| 15 storms with wipes | fc08c1a5 | 13 | 1 ended before an idle peer's heartbeat. 1 had notices twice, before their mending, and was not traced. |
| 15 storms that begin on 2.0.1 | fc08c1a5 | 12 | The same two kinds. In 1 a committed message came again under a primary that was still of 2.0.1. |
| 5 storms on a single gateway | fc08c1a5 | 1 | 1 found the loss. I ended 3 while a peer went on dialling the mate that it lacks. |
| 9 scripts that empty, restore or fill disks, or strike a spool that is being written | fc08c1a5 | 1 | 3 destroyed the last copy, and were told as damage. 1 showed the loss. 4 waited in vain for a line of the log, by my error. |
| Those 4, corrected | 286dd040 | 0 | 3 destroyed the last copy, and were told as damage. 1 showed the loss. |
| 12 storms on a single gateway, and 12 with a spare | 286dd040 | 23 | Seed 707. Two earlier batches with a spare never started, for errors in my settings. |
| `--sealing`, 17 scripts | 286dd040 | 15 | The loss. And I had expected a spare to wait for one machine, where the manual says both. |
| The 14 earlier reproducers of losses and repeats | 286dd040 | 14 | 3 first had to be taught the WAL's new file names. |
| `--sealing`, 18 scripts, and 8 more that spool a WAL again | a6d8c4dc | 26 | |
| 15 storms on a single gateway, and 9 with wipes | a6d8c4dc | 24 | |
| 18 storms, from seed 900 | a6d8c4dc | 18 | |
| 96 storms, from seed 300 | 666cbb97 | 91 | Seed 323. In 3 a notice came back to its sender, flagged, which is the known issue. In 1 a paused owner got an `Up` that its successor had had, which the guide allows. |

The first 21 scripts were weak: the library's buffer held the backlog, so little came from a spool. The later ones have a small buffer, and kill the application.
The changes of the judges are in [their list](changed-tests-3.0.0-checker.md).

## Wrong guesses

- I expected a loss in silence if a lone primary's disk was emptied 0.1 s after it had dropped its standby, before the record had a new position. It was told as damage at 0.1, 0.3 and 0.7 s.
- I expected more than 16 lineages to push the awaited one off the roll and end the wait. The copy's own list of keepers holds it.

## Not tried, and leads

- The storms on a single gateway ran on a patched copy of the rig, which is not kept. The rig should get that setting.
- A peer whose COOKIE ECHO is of an ended lineage gets no answer, and usrsctp's stock timers then repeat it for minutes. A Stale Cookie error would make it dial again at once, but needs a key that outlasts the lineage.
- A machine's handing in is known only to the primary of the moment. If the copies fall short, its successor waits for that machine again.
