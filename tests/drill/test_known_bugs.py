"""Bugs that show only by chance, or in minutes. They need root and five idle cores.

`make slow-tests` runs them. An open one may fail only in its own way, and may pass only if it shows `by_chance`.
"""

import os
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]

pytestmark = pytest.mark.skipif("HITLESS_SLOW_TESTS" not in os.environ, reason="it is slow")


def known(bug, *values, shows="stall x", by_chance=False):
    mark = pytest.mark.xfail(reason=f"journal/bug-{bug}.md", shows=shows, strict=not by_chance)
    return pytest.param(*values, marks=mark)


def mended(*values):
    return pytest.param(*values)


def check(command, **options):
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True, **options)
    assert done.returncode == 0, done.stdout


@pytest.mark.parametrize(
    "workload, seed",
    [
        mended("flood", 1),
        known("unconfirmed-survivor", "unconfirmed-survivor", 2, shows="ABORT"),
        mended("close-on-a-lost-network", 1),
        mended("large-messages", 1),
    ],
)
def test_drill_passes(workload, seed):
    drill = Path(os.environ["HITLESS_BIN"]) / "hitless-drill"
    check([drill, ROOT / f"tests/drills/known-bugs/{workload}.toml", "--seed", str(seed)])


@pytest.mark.parametrize(
    "scenario, seed",
    [
        mended("overload", 1),
        known("burst-passes-for-a-fault", "rated-holding", 173105),
        known("factory-timers-without-adoption", "factory-timers", 81407),
        known("exec-catches-up-slowly", "exec-hot", 4),
        known("exec-catches-up-slowly", "exec-hurried", 2),
        known("probation-leaves-a-hole", "lone-disk", 81408, shows="in_sacked_lost"),
        known("filling-wal-passes-for-damage", "spool-memory", 9101, shows="spool_damaged x", by_chance=True),
        known("closes-that-meet-a-dead-path", "holding", 3101, shows="abort_from_peer x"),
        mended("slow-handshakes", 2),
        known("choked-link-stalls-the-peers", "choked-link", 1),
        mended("slowed-link", 1),
        mended("close-plain", 173105),
        mended("cuts-twins", 831),
        mended("late-spare", 1),
        mended("lossy-port", 4711),
        mended("narrow-way", 1),
        mended("plain", 71103),
        mended("slow-handshakes", 1),
        mended("threads", 192401),
        mended("twins", 1),
        mended("two-networks", 3103),
    ],
)
def test_promises_are_kept(scenario, seed, tmp_path):
    check([ROOT / "tests/promises/run.py", ROOT, tmp_path, scenario, "--seed", str(seed)])


@pytest.mark.parametrize(
    "workload, disk, runs",
    [
        known("late-samples-lengthen-the-timeout", "factory-timers", "uneven_syncs", 100, shows=" waited "),
        mended("held-down", "slow_syncs", 40),
    ],
)
def test_drill_bears_slow_syncs(workload, disk, runs, tmp_path):
    library = tmp_path / f"{disk}.so"
    check(["c++", "-shared", "-fPIC", "-o", library, ROOT / f"tests/drills/known-bugs/{disk}.cc"])
    drill = [Path(os.environ["HITLESS_BIN"]) / "hitless-drill", ROOT / f"tests/drills/{workload}.toml"]
    for _ in range(runs):
        check(drill, env={**os.environ, "LD_PRELOAD": str(library)})


def simulate(kind, seed):
    simulator = Path(os.environ["HITLESS_BIN"]) / "hitless-sim"
    as_it_was_found = "--settings", "varied", "--mid-upgrade"
    check([simulator, "--class", kind, *as_it_was_found, "--seed", str(seed), "--seeds", "1"])


@pytest.mark.parametrize("seed", [mended(3978)])
def test_surges_keep_the_three_seconds(seed):
    simulate("surges", seed)


@pytest.mark.parametrize("seed", [mended(1930001551)])
def test_former_store_begins_no_lineage_beside_a_later_one(seed):
    simulate("resets", seed)


@pytest.mark.parametrize("seed", [mended(2703302763)])
def test_deaf_standby_takes_no_role_just_after_the_only_handshake(seed):
    simulate("cuts", seed)


OUTSIDE_SCRIPTS = [
    known("orderly-stop-lists-sends-twice", "exec_lists_late_notices_twice", shows="THE BUG SHOWS"),
    known("forced-drain-waits-for-a-hung-close", "forced_drain_waits_for_a_hung_close", shows="THE BUG SHOWS"),
    known("deposition-is-not-heard-in-time", "muted_owner_reads_on", shows="THE BUG SHOWS", by_chance=True),
    known("deposition-is-not-heard-in-time", "paused_owner_is_handed_over", shows="THE BUG SHOWS", by_chance=True),
    known("exec-stp-false-contract", "stp_sets_forwarded_data_aside", shows="THE BUG SHOWS"),
    known("exec-erlang-never-rests", "erlang_never_rests", shows="THE BUG SHOWS"),
    known("probation-leaves-a-hole", "sacked_messages_wait_behind_a_hole", shows="in_sacked_lost", by_chance=True),
    known("third-twin-repeats-notices", "third_twin_repeats_notices", shows="THE BUG SHOWS", by_chance=True),
    known("former-owners-copies-have-no-peer", "former_owners_copies_have_no_peer", "memory", shows="THE BUG SHOWS"),
    mended("added_pool_is_retired_by_the_mate"),
    mended("auto_commit_loses_late_notices", "memory"),
    mended("busy_machine_never_hands_in"),
    mended("certificate_takes_pool"),
    mended("closed_legs_fill_the_table"),
    mended("committed_again_after_two_filling_wals"),
    mended("connect_after_aborts"),
    mended("crowd_outlasts_a_short_queue"),
    mended("dead_owners_copies_are_hidden"),
    mended("dead_program_still_acknowledges"),
    mended("dead_workers_lock_out"),
    mended("drain_aborts_a_close"),
    mended("drop_deletes_unread_copies"),
    mended("dropped_asp_takes_over_again"),
    mended("dropped_reads_return"),
    mended("dropped_reads_return", "--reclaim"),
    mended("each_pool_peer_is_a_service"),
    mended("early_files_lose_unread_copies"),
    mended("export_and_remove_invents_damage"),
    mended("export_is_in_clear"),
    mended("export_omits_replaced_machine"),
    mended("export_repeats_what_was_handled"),
    mended("export_without_a_successor"),
    mended("failed_sends_vanish"),
    mended("failed_worker_goes_unseen"),
    mended("fed_sends_share_one_name"),
    mended("feed_reaches_another_peer"),
    mended("feed_reverses_an_export"),
    mended("finish_is_forgotten"),
    mended("finished_notices_stay_listed"),
    mended("flapping_asp"),
    mended("fleet_reload_refuses_password"),
    mended("former_exec_drops_its_earlier_sends"),
    mended("go_reader_ends_anothers_work"),
    mended("go_reader_ends_anothers_work", "--follower"),
    mended("go_readers"),
    mended("guides_spool_loop"),
    mended("half_a_commit"),
    mended("hand_over_repeats_notices"),
    mended("late_notices_die_after_a_deposition"),
    mended("late_receipt"),
    mended("late_spool_is_listed_as_due"),
    mended("later_copy_deleted_unread"),
    mended("living_workers_copies_are_fed"),
    mended("local_user_locks_out"),
    mended("lost_claim_blocks_spare"),
    mended("maintenance_on_a_hung_disk"),
    mended("many_held_notices"),
    mended("move_closes_an_asp_that_is_down"),
    mended("names_repeat"),
    mended("newcomer_takes_a_context"),
    mended("next_run_aborts_sends"),
    mended("notices_repeat_after_many_boots"),
    mended("offline_removal_becomes_damage"),
    mended("offline_removal_deletes_other_copy"),
    mended("old_write_error"),
    mended("one_pair_stops_the_fleet"),
    mended("one_replay_stalls_all"),
    mended("open_requests_are_in_no_list"),
    mended("open_requests_in_a_spool"),
    mended("parked_copies_stay"),
    mended("paused_worker_reads_on"),
    mended("pool_hides_open_reads"),
    mended("pool_lists_wrong_address"),
    mended("pool_lists_wrong_address", "--neighbour"),
    mended("python_finish_leaves_notices_listed"),
    mended("quick_restart"),
    mended("redial_aborts_a_slow_leg"),
    mended("redial_aborts_a_slow_leg", "--drops"),
    mended("registration_is_swallowed"),
    mended("registration_is_swallowed", "--order"),
    mended("release_hangs"),
    mended("reload_leaves_the_old_patience"),
    mended("removed_pool_keeps_its_list"),
    mended("removed_pool_keeps_its_peers"),
    mended("removed_pool_leaves_its_table"),
    mended("renamed_nodes_change_sides"),
    mended("renamed_nodes_never_serve"),
    mended("renamed_pair_forgets_reads"),
    mended("reopened_link_drops_requests"),
    mended("reset_owner_reads_on"),
    mended("restart_changes_application"),
    mended("restored_backend_stays_removed"),
    mended("retry_each_second_rests"),
    mended("set_aside_list_looks_empty"),
    mended("side_addresses_outlive_crash"),
    mended("sip_response_over_udp_strays"),
    mended("skip_hides_fresh"),
    mended("slow_asp_is_left_behind"),
    mended("slow_peer_hides_a_death"),
    mended("small_send_buffer"),
    mended("sound_helper_counts_as_dead"),
    mended("spare_destroys_its_spool"),
    mended("spool_calls_doubts_finished"),
    mended("spool_calls_doubts_finished", "--files"),
    mended("spool_of_another_pair"),
    mended("stale_answer"),
    mended("stale_answer", "--exec"),
    mended("stale_answer_after_a_switchover"),
    mended("stale_associations_hold_a_node"),
    mended("stale_copy_is_sealed"),
    mended("stale_twin_reads_on"),
    mended("standby_refuses_a_new_pool"),
    mended("standby_refuses_a_new_pool", "back"),
    mended("stp_delivers_dropped_data_late"),
    mended("swapped_identifier"),
    mended("table_full_when_empty"),
    mended("takeover_drops_the_hold_of_a_hidden_end"),
    mended("too_many_moves"),
    mended("too_many_moves", "loss"),
    mended("trace_keeps_the_folder"),
    mended("twin_beside_a_yielding_primary"),
    mended("unproven_address"),
    mended("unreadable_sector_in_a_spool"),
    mended("unreadable_sector_in_an_unused_file"),
    mended("unreadable_sector_in_the_wal"),
    mended("waiting_export_shifts"),
    mended("withheld_answers_stay_listed"),
]


@pytest.mark.parametrize(
    "words", [pytest.param(each.values, marks=each.marks, id="-".join(each.values)) for each in OUTSIDE_SCRIPTS]
)
def test_outside_script_passes(words):
    name, *arguments = words
    (script,) = ROOT.glob(f"tests/outside/*/{name}.py")
    check([script, ROOT, *arguments])
