# Open bugs whose fixes were weighed, and not built

Each of these was read against the code for a fix. None was built, so there are no numbers. The reasons are here so that the next attempt can begin further on. All but the rows on `rest` and osmo-stp have been mended or refuted since, mostly in other ways: see each bug's file.

| bug | the fix that was weighed | why not |
| --- | --- | --- |
| A program that discards everything at `Deposed` loses the notices that need no commit (K8). | Give them again after `Deposed`, unless a commit was accepted in between. | The guide says that they need no commit and never come again. A program that acts on them at once, and commits nothing, would get them a second time at any later deposition. It needs a new rule for programs, or an option. |
| A program that reads no spools never hears of its failed sends, if it slept while its twin was told of the spool (K9). | End the claim of a reader that has not begun to read. | Its first `Read` would have to gather the reports again, and they would not fit the checkpoint that `Spooled` has given. [That was rejected before](sends-in-doubt.md#one-instance-at-a-time). The sends stay in the spool, which raises an alert. |
| Last copies beyond the set-aside list's room die with the process (K7). | Hand them in as a partial copy. | The sealer needs [a second kind of copy](bug-last-copies-die-with-the-process.md) for that. A larger list only moves the limit, and takes the peers' memory. |
| Parked notices stay in a spool of `NAME/aside` (engine-4). | The library releases them in the next lineage, once it has parked them again. | A release names a send by its number, which only the gateway knows. It needs releases by an item's name in the filter and the export, and must pass through further lineages. A mistake there would destroy last copies, and the bug loses nothing. |
| A stale spool after a restore of the arbiter, if the spare in the middle of the chain has lost its disk. | Wait for every enlisted spare, but only if an awaited keeper hands in neither a copy nor a trace. | The sealer knows neither what each machine has handed in nor who is enlisted. This looks like the right fix. |
| `spool remove` without a primary takes older copies too. | Keep them as `late`. | They have only what the removed spool had, or what was committed. With a primary they go just the same, so this may be no bug. |
| One peer without room stops the receipts of `rest`. | Hold up only the reads that were made before the refused send. | The program may queue for that peer without trying again. Its two tests have programs that look the same from outside, and want opposite answers. |
| osmo-stp's DATA for IPA or SUA is set aside (programs-7). | `rest`, held back while an AS is pending. | An AS of IPA, or one whose last ASP has lost its association, turns pending with nothing on SCTP to show it. Its queue would be lost. |
| A successor's clock is ahead or behind. | Stamp reads by the gateway's clock. | The application protocol has no such clock, and the two gateways' differ too. |
