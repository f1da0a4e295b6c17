# The tests that changed during the work on the peak

A second reader, which is a model and wrote none of the changes, read `git diff 18691029 75c4dc31` of `tests/`, `drill/` and `tools/`, and the assertions in `src/`. It ran nothing.
No fault test that must pass has a new seed, limit or excuse. Six changes make a check ask less than it did, and the first table has them.

## Less strict

| check | the change | what it no longer catches |
| --- | --- | --- |
| `WhatHasBeenMadeIsSentBeforeMoreIsRead` and `RelaysDoNotKeepTheOtherInputFromBeingRead`, in `flow/policy_test.cc` (196eb6ca) | Their backlog is doubled, to 4,000 packets and a wait of 20 ms. | Input that goes on at 2,000 packets. That is [intended](sends-wait-for-sacks.md), and a new test demands it at 2,500. |
| `SacksWaitLongerAtTheHighestRates*`, there too | Packets wait 6 ms in place of 8. | The rule now holds only under the new target of 7 ms. Above that SACKs wait longer, and this test does not look there. |
| The assertion in `Primary::EndTurn` (3a4f17ea) | It forbade ending a turn with anything dealt. It now allows packets. | Packets that are left dealt, even by a round's turn. It still guards its rule, that a commit and its sends are in one batch. `HandOver` keeps the wide assertion. |
| `sacked_messages_wait_behind_a_hole`, a known bug (f8c5c658) | It may now pass. | That the bug is gone, or that the script has stopped showing it. The other known bugs must still fail. |
| `sim.known_bug_fault_amid_bursts` (9a8dfd6f) | It has 48 seeds in place of 16, since none of those stalls now. | The stall may be rarer and still count. The test only shows an open bug, and its control is unchanged. |
| `outside/verdicts/renamed_nodes_change_sides.py` | Its operator stops when `hitless check` fails, for any reason. | It no longer restarts a renamed node. The fix is a refusal, which `test_nodes_may_be_renamed_only_so_that_they_keep_their_sides` covers. |

## Replaced or deleted

| test | as strict? |
| --- | --- |
| The two known bugs `*ProbesAreStillTaken*` (d26a6f83) | Different. They were expected to fail, with scripted peers that count sends. `UnknownPeers.*` must pass with the real usrsctp: no association ends, and every message arrives. The sizes and the 2% loss match, but the 2% of late packets are gone. |
| `OutputLingersWhileInputIsBehind*` and `SacksWaitAsLongAsOtherOutputLingers` | Yes, for the new policy. Waiting packets now cause the linger, with the same 15, 45 and 25 ms. Waiting requests delay sends, which has a test of its own. |
| The two tests of `exec_sidecar/sip_links_test.cc` | Yes. The rewriting of `Via` that they tested is gone, and nine tests check which link a response takes. |
| `host/huge_pages_test.cc` | It went with its feature (45aa65e2). |

## As strict, or stricter

| test | the change |
| --- | --- |
| `operations/test_protection.py` | It expects the same four tables, in any order. |
| `HeldBytesCostLittleMoreThanTheirCharge` | The limits are the same. It measures in a fresh heap, so earlier tests cannot add to the figure. |
| `outside/fleet/lost_claim_blocks_spare.py` | Any note now proves that there was a race, since the fix rewrites the note. The verdict is the same. |
| `node/compatibility_test.cc` | It has two new types. No size has changed. |
| Three mutants in `libraries.toml` and `load.toml` | They plant the same mistakes in code that was rewritten. |
| Thirteen outside scripts, one test in `proxy/succession_test.cc` and one in `test_retained_on_spares.py` | They were expected to fail, and must now pass. |
| The simulator's checkers | No rule or excuse has changed. A budget for each turn is new. |
| `sctp/hostile` | It also draws a delay for sends, so each seed plays another history. |
| `exec_pair` | Its existing tests expect what they did. |

## New checks that were loosened after they were written

| check | the change |
| --- | --- |
| `test_one_that_comes_by_udp_reaches_its_client_or_is_listed` (6f44ee4a) | It still fails if a response reaches another client. It no longer demands that the response to the client that has left is listed, nor that a response which was delivered is not listed too. |
| The simulator's budget for a turn (4d5653b7) | Three storms in 500 failed it in a process's first turn, which is now exempt. That turn ends the recovery, before the node has a role. |

`tools/speed.py` and `pair_speed` only measure. On one core `pair_speed` now counts its thread's time and not the clock's, so its figures do not compare with earlier ones.
