# The 66 items that lost data or answered wrongly

At d15bcc54, 40 known items lost or repeated data, and 26 gave a wrong answer. **47 are mended, 19 are limits, and none is open.**
An item counts as a limit only if its proof has [withstood a challenge](limits-challenged.md), and as open if any of it is left that a design could remove. Most limits are the narrow rest of an item that is otherwise mended.

`R106` is line 106 of README.md at d15bcc54, `K52` is line 52 of its docs/known-issues.md, and `N` items were in neither. Bugs that were found since are in [the known issues](../docs/known-issues.md).

## Limits

| id | what |
| --- | --- |
| R106 | exec: a message that a program holds, and shows no sign of, dies with it (the successor warns) |
| R118 c | two twins keep one message |
| K52 | a deposed owner reads on in a spool |
| K64 | an inexact spool repeats after a restart |
| K226 | a spool repeats what another worker committed |
| K10 | two failures destroy every copy |
| R124 | exec: a successor's links are swapped (now reported) |
| R118 b | a stale copy's spool repeats its last commits, if the arbiter's record is lost too |
| R112 | a forgotten send takes a new send's TSN, after both machines boot with disks that have forgotten |
| K65 | what those disks forgot |
| N8 | a lone primary goes on SACKing when it is cut off together with its application |
| R126 | "protected" with no association, if the machines have never reached each other |
| R130 | "protected" after a refused route, for the stated age of the check |
| N6 | the same after a wipe of the arbiter |
| K70 | unprotected while the association of a missed, silent peer lives on |
| N10 | an application that names no pair |
| N7 | a WAL of 1.0.0 is copied back between that version's death and the next start, in one boot |
| R118 a | a release is forgotten once 4.2 GiB of names are kept for machines that stay away |
| R127 | a filter for a peer that takes only one address, where a hook moves the addresses (reported as untested) |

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
| R108 | exec: a restart reorders a relay's answers | `test_an_answer_is_not_read_before*` |
| K58 | a spool that the disk fails is lost after SIGTERM | `Stopping.PrimaryWhoseDiskTakesNothing*` |
| R116 | a put-back arbiter lets an old WAL resume | `AfterARollback.OfTheArbiterNoWalIsResumed*` |
| K258 | 1,164 messages missing in `surge` | `PeerThatHasLostItsTimer*`; provoked again, but that run's own cause is inferred |
| K74 | unprotected for 0.2 s after a mend | `MendedPort.*` |
| K90 | a false flaw when a network returns | `NetworkThatReturns.*`; the cause is shown only in a model |
| K137 | a standby is unfit for a minute | `HeldDownStandby.ThatIsMendedIsClearedWithinFiveSeconds*` |
| K115 | blocks and counters are lost | `test_blocks_outlast_a_cold_start*`, `PeersCounters.*` |
| N2 | a backlog comes back as *unknown* | `SendBehindABacklog.IsCalledNeverSentBy*` |
| K221 | a worker's coming or going repeats a send | `AnsweredNotice.*`; a worker with the library of 1.0.0 cannot yield |
