# The 66 items that lost data or answered wrongly

At d15bcc54, 40 known items lost or repeated data, and 26 gave a wrong answer. **37 are mended, 6 are limits, and 23 remain.**
An item counts as a limit only if its proof has [withstood a challenge](limits-challenged.md), and as mended only if nothing of it is left but such a limit.

`R106` is line 106 of README.md at d15bcc54, `K52` is line 52 of its docs/known-issues.md, and `N` items were in neither. Bugs that were found since are in [the known issues](../docs/known-issues.md).

## Open

| id | what | where it stands |
| --- | --- | --- |
| R106 | exec: a killed program loses its last reads | Mended, but for what it holds while idle or asleep, and an answer that a timer paces. |
| R108 | exec: a restart loses or reorders a relay's answers | None is lost. They are still reordered, and counted. |
| K58 | a spool that the disk fails is lost after SIGTERM | Mended while a primary can be reached. |
| R118 a | a released batch comes again | Mended within fixed bounds, such as 16 lineages. |
| R118 b | a stale copy's spool repeats its last commits | Not mended. |
| R112 | a forgotten send takes a new send's TSN | Needs a lone primary and a boot now. |
| R116 | a put-back arbiter lets an old WAL resume | Mended for a WAL that both machines wrote. |
| K65 | what a restored WAL forgot | Mended until the machine boots. |
| N7 | a single gateway with a put-back WAL | The same. |
| N8 | a cut-off lone primary SACKs after its lineage has ended | Not mended. |
| K258 | 1,164 messages missing in `surge` | Not traced. |
| K221 | a worker's coming or going repeats a send | Mended unless a worker takes over 1 s to yield. |
| R126 | "protected" while no association is up | The check shows as untested, and the pair still says "protected". |
| R127 | "protected" behind light loss | Mended from 2%. |
| R130 | "protected" for 63 s after a refused route | The age is stated, and `drain` repeats the trial. |
| K70 | unprotected for 10 s after a missed peer dies | Not mended. |
| K74 | unprotected for 0.2 s after a mend | Its code is replaced and it no longer shows, but it was never traced. |
| K90 | a false flaw when a network returns | The same. |
| K137 | a standby is unfit for a minute | `switchover` and `drain` now try it at once. |
| N6 | "protected" for a second after a wipe of the arbiter | The age is stated. |
| K115 | blocks and counters are lost | Blocks are mended. Some counters still fall. |
| N2 | a backlog comes back as *unknown* | Mended for a pair with its standby and its arbiter. |
| N10 | an application that names no pair | Not mended. |

## Limits

| id | what |
| --- | --- |
| R118 c | two twins keep one message |
| K52 | a deposed owner reads on in a spool |
| K64 | an inexact spool repeats after a restart |
| K226 | a spool repeats what another worker committed |
| K10 | two failures destroy every copy |
| R124 | exec: a successor's links are swapped (now reported) |

## Mended

| id | what | test |
| --- | --- | --- |
| R120 | Python: a batch lost to a kept exception | `test_batches.py` |
| R121 | Python: a refused commit destroys a batch | `test_a_refused_commit_costs_no_event` |
| R122 | Python: a dropped batch comes 16 more times | `test_batches.py` |
| N1 | Python: an exception or `break` loses the rest of a batch | `test_just_the_events_that_were_not_taken_come_again` |
| R119 | a late spare's spool | `test_idle_spares_spool_reaches_both_nodes*`; `late-spare` |
| K57 | the examples do not read spools | `test_each_example_reads_and_releases_it` |
| K216 | exec leaves a spool to the operator | `tests/exec_pair`; it still has no workers |
| N3 | "protected" with a spool on one disk | `UnsavedSpool.IsAFlawAndForbids*` |
| R117 | both die beside c223497 | `*MateThatIsTooOld.*` |
| K228 | an unreleased library's vain acknowledgement | `Refusals.LibraryThatPredatesVouchers*` |
| R113 | a put-back WAL hides a checkpoint | `Spools.ForkedHistoriesGiveEachCopysCheckpoint` |
| R114 | both disks bad, then both machines die | `TwoDisks.ThatAreBothFull*` |
| R115 | both die while a standby writes the backlog | `StandbyThatJoinsABacklog.*` |
| R107 | exec: a stall in a restart leaves a hole | `test_a_stall_of_the_gateways_alone_leaves_no_hole` |
| R109 | exec: pieces are acted on twice | `test_pieces.py` |
| R110 | exec: the last copy dies with the program | `test_a_successor_can_be_fed_the_backlog*` |
| K190 | exec: a Diameter relay loses answers | `test_the_open_requests_and_no_others_reach*` |
| K206 | exec: `--write-behind` loses writes | `test_no_write_dies_with_the_machine` |
| K208 | exec: a socket that goes with one process | `test_what_one_of_several_processes*` |
| R111 | exec: a listed address that another had | `*from_a_newcomer*` |
| R154 | exec: a peer lists an absent peer's address | `*sent_to_an_absent_peer*` |
| N5 | exec: a replay withholds a Notify | `Succession.StateThatIsNotOnRecord*` |
| K47 | a bit flips in a held payload | `HeldPayload.*` |
| R128 | "protected" with a bad disk | `VerdictOnDisk.*` |
| R129 | a shared fault is blamed on one machine | `*NarrowOnlyInboundForBoth`, `*HidesTheOnlyPeer` |
| R131 | an earlier standby says "protected" | `Checks.OneThatOnlyALaterVersionKnows*` |
| K158 | an idle path shows as failed after 30 s | `*IdlePathShowsWithinTwoSeconds*` |
| R132 | a blocked peer gets in after an edit | `test_a_block_outlasts_*` |
| K164 | a new owner is not told of dead addresses | `test_a_new_owner_is_told_which_addresses_are_down` |
| K225 | `Answered` goes to the first worker | `WorkersOrders.*` |
| N4 | `Accepted` spans dropped tickets | `AcceptedNeverSpansATicketThatWasDropped` |
| R125 | exec: the shell of `wordexp` | `test_the_shell_of_wordexp*` |
| K212 | exec: `SCTP_STATUS` is nominal | `test_status.py` |
| K179 | a machine is named for two sides | `LookoutTest.ClaimAndReclaimExcludeEachOther` |
| R169 | quick probes exceed a rate limit | `RateLimit.ProbesBlameNoMachineAfterAChanceLoss` |
| N9 | a close that the peer gave up is called graceful | `test_closes.py` |
| K30 | `check` accepts timers that cannot meet 3 s | `ConfigTest.WhatLoadsAndCouldNotWork*` |
