# A spare's spool raised no alert, and reaches no application

Review: new. Found by a tester. Status: mended.

**How it showed.** A site was shut down in order while a spare was the primary, and the spares were started last, as the guide said. The pair made a cold start.
11,941 SACKed messages then lay in the spare's spool, and nothing said so.

**Cause.** At first only a gateway had the metric `hitless_spools`. Our first fix counted only the folder of the machine's own pair, which a dedicated spare does not have, and only while the machine was idle.
`hitless history` named the last primary's side, and not its machine.

**Fix.** The machine's own `/metrics` counts the spools of every pair but the one that it serves. It leaves out those that have been released, and a provisional one while the arbiter says that its lineage lives:
every `reclaim` under load leaves one of those. `history` names the spare, and the guides say to start that one first. The application then gets every message.

**One more,** also found by a tester. A displaced gateway whose disk refuses its spool stays until that is written, and has lost the address of its metrics. So 12,961 messages lay in its memory with no alert.
The machine's own port now tells of that gateway's spools, which raises `HitlessSpoolFailed`. `reclaim --force` led to the same state without a word, and now refuses.
On real processes, with 2,000 messages in such a spool, the earlier version was forced and showed nothing. This one refused, had the metric once it was displaced, and wrote them all when its disk had room.
The tests are `LookoutTest.TellsOfTheSpoolsOfADisplacedGateway*` and `Reclaim.RelievesNoSpare*`, with a mutant. The cost is that such a spare cannot be relieved until its disk has room or the application has read the spool.

**Left open.** A spare that comes too late has no address that an application knows. To hand its spool to the pair would take a new protocol, which we have not tried.
The [runbook](../docs/operating/runbook.md#hitlessspoolwaiting) has the operator copy the file to the standby. In a run that did so, the application got every message.

**Tests.** `SpoolsOfASpare.*`, `test_idle_spare_tells_prometheus_of_its_spool`, and a mutant. The scenario `late-spare` still fails.

**Cost.** Each scrape lists a folder for each pair that the machine has served, and reads the first frame of each spool.

Attacked: a spare whose disk had failed a spool refused `reclaim --force`, showed the spool once it was displaced, and wrote it later. One whose first write hangs is reclaimed, and shows nothing.

**How it ended.** [The pair now owns its spools](pair-owns-its-spools.md), and a spare hands its own to the primary. `late-spare` passes, and the simulator no longer has an operator bring the spare in.
The quick test is `test_idle_spares_spool_reaches_both_nodes*`.
