# Tests that changed for 3.1.0

Somebody other than the author read each change against the former test. Changes that only follow a new interface are left out.

## Less strict, or narrower

| test | what changed, and why |
| --- | --- |
| the simulator's judge of the proxy | `has_refusal_on_its_way` is a new excuse. If a backend has both refused and accepted one dial, its ABORT may end that leg, so the leg may move and a plain peer may end. It is bound to that dial's tag, but not limited in time. |
| the simulator's site | `HasSpoolToRead` lets a spool of set-aside messages stay, as an operator's business. That hides [engine-4](bug-last-copies-die-with-the-process.md). |
| `SilentOwner.IsNotHeldUpByAPauseThatNoTwinCouldUse` | It pauses for 19 ms and not 40, [which a twin can use](bug-replaced-twin-reads-on.md). |
| `tests/mailbox/progress_test.cc` | Its workload changed, and the former case is gone. |
| `tests/exec_pair/test_spools.py` | Two exports may fail with "is in the spools". They should be required to. |
| `tests/exec_pair/aside.py` | Every command is tried again after a change of roles that the logs show, as only the export was. One `feed` in `test_paused_twin.py` was refused as "not the primary" on a host with a load of over 30. Its logs were lost, so the takeover is inferred. Nobody else has read this change. |
| `tests/exec_pair/conftest.py` | Four tests that skipped themselves on a slow host are staged anew, up to 20 times. A failure in the teardown of a dropped attempt is lost. |
| `tests/exec/relays.py` | osmo-stp runs under `answer`, as it is packaged, so no drill runs a real program under `rest`. |
| `test_all_that_was_unread*` | Two receives no longer block, so a death after a blocking second receive is not covered. |
| `Takeover.SendThatNeverLeft*` | With shards it looks only at the packets of one shard. |
| `sim.ends_the_blame_soon_after_the_repair`, `sim.stops_a_deposed_primary_without_a_loss`, `sim.has_a_witness_*` | Their seeds were redrawn, so they prove nothing of their fixes. Only the second has a unit test that does. |

`inbox_test.cc` and the test of 2.0.1's `fleet roll` went with the code for 2.0.1.

## As strict, with a new expectation

- `sim.replaces_machines_with_a_spare` runs 400 seeds, which include the former 150. One seed in sixty reaches a line that it demands.
- Three tests of `Archiving` expect the note of a drop, where they expected an empty folder.
- `WalTest.FileThatCannotTellItsPlaceLeavesTheWalInDoubt` removes the manifest first. With it [the opposite holds](bug-bad-sector-in-an-unused-file.md).
- `BehindAFlood.EndOfItsAssociationStaysBehindIt` has the `Down` last, since another peer's `Up` overtakes it.
- `test_a_program_that_waits_again_has_finished[epoll_pwait2]` watches the socket. An empty epoll [is no rest](bug-exec-wait-that-is-no-rest.md).
- With `keep`, a Diameter peer sees one Origin-State-Id in every message.
- An opening that waited for an ignored Reset is void.
- The simulator's proxy no longer counts unread messages as read at a close, and has hangs, short accept queues and a check for splits.

The first outside test of the proxy's fixes found two deleted or widened tests of closes that hid [a regression](bug-close-is-taken-for-a-death.md). Both are back.

## Fixes whose tests were not seen to fail

The unit tests of the proxy, of the Reset and of the limits use new interfaces, or were written afterwards. The finds' scripts failed before the fixes, and pass now. Four planted bugs fail `RandomSuccessions.*`; those of `limits.toml` were not run. The recipes' fixes have only tests of their files, and were not run under systemd.
