# Tests of the verdict that 3.0.0 changed

| test | it demanded | it demands now | why that is as strict |
| --- | --- | --- | --- |
| `Probes.StandbyOfTheEarlierVersionIsToldOfAnyFlaw` | A standby of 1.0.0 is told of a flaw in its own terms. | Deleted. | A mate of 1.0.0 no longer pairs. |
| `UnsavedSpool.CountsAsSavedOnOneDiskBesideAMateOfVersionOne` | One disk will do for a spool beside a mate of 1.0.0. | Deleted. | Likewise. Every spool now needs both disks, as `IsAFlawAndForbidsStopping*` demands. |
| Rigs and tests that waited for, or asserted, the field `protected` or the metric `hitless_protected`: in `tests/operations`, `tests/exec_pair/lab.py`, `tests/disks/site_kit.py`, `tests/promises`, `tests/monitoring/conftest.py`, `tests/host/test_daemon.py` and `drill/exec_bench` | The standby is in sync, and no check is a flaw. | The same, under the name `redundant`. | `redundant` has exactly the old meaning. The outside check thus still holds a partly protected pair to every promise. |
| `test_alert_fires_alone_on_its_trouble[HitlessUnprotected]` | The alert fires when `hitless_protected` falls to 0. | It fires when `hitless_unprotected` rises to 1. | A check that stays untested fires `HitlessUnfit`, and sooner. |
| `tests/fresh/follow_documents.py`, `_install` in `test_upgrades.py` | `status` succeeds after a restart. | `wait` does, or `status` exits with 5 too. | These follow the manual's steps, which have changed. |
| `test_a_spool_is_reported_can_be_restored_*` | `status` exits with 0 for the first 10 s, and then with 4. | It exits with 4 at once. | It is stricter. |
| `test_a_spool_is_reported_as_soon_as_*`, `*_is_not_called_protected_in_json`, `sim.known_bug_half_open_association` | Expected failures. | They pass. The first can no longer be skipped. | The assertions and the seed are the same. |
| The simulator's "a sound pair says that", and `sim.known_bug_sound_pair_unprotected` | A sound pair has no flaw after 5 s. | It has no failed check after 5 s, and no untested one once every peer has had an association for 5 s. The seed passes. | Where associations last, it is the same. While they keep ending, a peer that takes one address cannot be tested, and the verdict now says so. |
| `test_pair_is_not_protected_once_the_router_begins_to_refuse_a_route` | Expected failure: a refusal shows within 2 s, unasked. | Deleted. | No design can do that without diverting traffic every 2 s. `test_repeated_trials_*`, `test_drain_tries_the_route_*` and `test_status_tries_a_route_*` demand that it shows within the stated age, and when asked. |
| `SteeringHook.KnownBugThatHasBrokenSinceItsLastRunIsReported` | Expected failure: a broken hook is reported within 3 s. | `HostChanges.HookThatHasBrokenSinceItsLastRunIsReported` demands the same of a hook that is declared to know `check`. | No other hook can be run without harm. For those the pair no longer says "protected", which `test_steering_hook.py` demands. |
| `EveryKey.ChangesTheSettings` | Each key of a file without a hook changes the settings. | The file has a hook. | The new key needs one. Every key is still tried. |
| The simulator's `LongestStatedAge` | It waits for the longest age of any check before it crashes a machine. | It leaves out the new check `adoption`. | The wait is as short as before. With that check's ten minutes, no crash would be made. |
| `Roll.*` in `tests/cli` | Their stand-in for a gateway had no `why_not_stop`, like 1.0.0. | It has. | The assertions are the same. |
