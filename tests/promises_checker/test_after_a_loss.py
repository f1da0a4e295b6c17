"""What the rig's judges must allow after the end of a lineage, each beside the histories that they must not."""

import pytest
from test_planted_errors import (
    ACCEPTED,
    COMMIT,
    CONN,
    DEPOSED,
    DIAL,
    DIAL_FAILED,
    DOWN,
    FRESH,
    FROM_GATEWAY,
    FROM_SPOOL,
    INHERITED,
    LINEAGE,
    LOST,
    MAYBE_SEEN,
    NEEDS_NO_COMMIT,
    RECEIVE,
    RESUMED,
    SEND,
    SEND_FAILED,
    SPOOL_RELEASED,
    SPOOLED,
    UP,
    Run,
)

CONNECTED = 1 << 16 | 50000
SECOND = 1_000_000_000
WIRE_OTHER, ABORT, SHUTDOWN_COMPLETE, REFLECTED = 16, 6, 14, 1


def commit(run, log, number, is_accepted=True):
    run.add(log, COMMIT, aux=number)
    if is_accepted:
        run.add(log, ACCEPTED, id=number)


@pytest.mark.parametrize("kind, finding", [(RECEIVE, "in_duplicate"), (SEND_FAILED, "send_listed_twice")])
@pytest.mark.parametrize("error", [None, "accepted", "unflagged", "one process", "after the other's commit"])
def test_what_a_twin_had_in_hand_at_a_loss_is_told_from_any_other_repeat(kind, finding, error):
    run = Run()
    run.mode = "twin"
    run.resume("twin1")
    run.message("peer" if kind == RECEIVE else "twin1", SEND, 1)
    commit(run, "twin1", 1)

    def first():
        run.message("twin1", kind, 1, flags=MAYBE_SEEN)
        commit(run, "twin1", 2, is_accepted=error == "accepted")
        run.add("twin1", LOST)

    def second(log="twin1" if error == "one process" else "twin2"):
        run.resume(log, id=1, aux=1)
        run.message(log, kind, 1, flags=0 if error == "unflagged" else MAYBE_SEEN)
        commit(run, log, 1)

    for step in (second, first) if error == "after the other's commit" else (first, second):
        step()
    findings = run.findings()
    assert (finding in findings) == bool(error)
    assert any(each.endswith("two_instances") for each in findings) == (not error)


@pytest.mark.parametrize("error", [None, "released", "unflagged"])
def test_a_writer_gets_the_notice_that_a_spool_gave_only_while_that_is_unreleased(error):
    run = Run()
    run.mode = "worker"
    run.resume("worker1", hash=1)
    run.message("worker1", SEND, 1)
    commit(run, "worker1", 1)
    run.add("worker1", LOST)
    run.resume("worker2", hash=2)
    run.add("worker2", SPOOLED)
    run.message("worker2", SEND_FAILED, 1, flags=FROM_SPOOL | MAYBE_SEEN)
    if error == "released":
        run.add("worker2", SPOOL_RELEASED)
    run.add("worker2", LOST)
    run.resume("worker1", hash=3)
    run.message("worker1", SEND_FAILED, 1, flags=NEEDS_NO_COMMIT | (0 if error == "unflagged" else MAYBE_SEEN))
    assert ("send_listed_twice" in run.findings()) == bool(error)


@pytest.mark.parametrize("flags", [0, NEEDS_NO_COMMIT])
def test_an_uncommitted_notice_outlasts_a_deposition_only_if_it_needs_no_commit(flags):
    run = Run()
    run.mode = "twin"
    run.resume("twin1")
    run.message("twin1", SEND, 1)
    commit(run, "twin1", 1)
    run.resume("twin2", id=1, aux=1)
    run.message("twin2", SEND_FAILED, 1, flags=flags)
    run.add("twin2", DEPOSED)
    run.resume("twin1", id=1, aux=1)
    commit(run, "twin1", 1)
    assert any(each.startswith("out_lost") for each in run.findings()) == (not flags)


@pytest.mark.parametrize("has_served, is_parked", [(False, False), (True, True), (True, False)])
@pytest.mark.parametrize("is_relayed", [False, True])
def test_an_unaccepted_send_dies_with_its_process_only_before_it_can_be_parked(has_served, is_parked, is_relayed):
    run = Run()
    run.mode = "worker"
    run.resume("worker1", hash=1)
    sender = "worker2" if is_relayed else "worker1"
    if is_relayed:
        run.resume(sender, hash=1, stream=1)
    run.message(sender, SEND, 1)
    run.add("worker1", DOWN, aux=1)
    for log in {"worker1", sender}:
        commit(run, log, 1, is_accepted=False)
        run.add(log, LOST)
    run.resume(sender, hash=2, flags=FRESH)
    run.time += 2 * SECOND * has_served
    run.message(sender, SEND, 2, conn=CONN + 1)
    run.message("peer", RECEIVE, 2, conn=CONN + 1)
    commit(run, sender, 1)
    run.resume("worker3", hash=3)
    run.parked = [1] * is_parked
    assert ("out_never_accepted" in run.findings()) == (has_served and not is_parked)


@pytest.mark.parametrize("then, is_found", [("is answered", False), ("dies", False), ("goes on", True)])
@pytest.mark.parametrize("is_up_at_the_peer", [False, True])
def test_a_connect_goes_unanswered_only_if_its_process_ends_with_the_lineage(then, is_found, is_up_at_the_peer):
    run = Run()
    run.resume("app1")
    run.add("app1", DIAL, conn=CONNECTED)
    if is_up_at_the_peer:
        run.add("peer", UP, conn=CONNECTED)
    run.add("app1", LOST)
    if then == "is answered":
        run.add("app1", DIAL_FAILED, conn=CONNECTED)
    run.resume("app2" if then == "dies" else "app1", flags=FRESH)
    assert ("connect_unanswered" in run.findings()) == is_found
    assert ("open_connect" in run.findings_of_the_ledger()) == is_found


@pytest.mark.parametrize("is_stamped", [False, True])
def test_a_successor_bears_witness_only_to_a_commit_that_had_a_checkpoint(is_stamped):
    run = Run()
    run.mode = "worker"
    run.tenures = 1
    run.add("worker1", RESUMED, len=1, hash=1)
    for step in (UP, COMMIT) if is_stamped else (COMMIT, UP):
        commit(run, "worker1", 1) if step == COMMIT else run.add("worker1", UP)
    run.add("worker1", DEPOSED)
    run.resume("worker2", hash=2)
    run.add("worker2", INHERITED)
    assert ("accepted_commit_undone" in run.findings()) == is_stamped


@pytest.mark.parametrize("at_the_peer", [(1, 2), (2, 1)])
def test_a_worker_that_wakes_late_is_of_the_lineage_of_its_associations(at_the_peer):
    run = Run()
    run.mode = "worker"
    run.tenures = 1
    run.add("worker1", RESUMED, len=1, hash=2)
    run.add("worker1", INHERITED)
    run.deliver("worker1", 7)
    run.message("worker1", SEND, 2)
    commit(run, "worker1", 1)
    run.add("worker1", LOST)
    run.resume("worker1", hash=1, flags=FRESH)
    run.deliver("worker1", 8, conn=CONN + 1, name=3 * LINEAGE | 8)
    run.resume("worker2", hash=1, stream=1)
    run.add("worker2", INHERITED)
    run.message("worker2", SEND, 1)
    commit(run, "worker2", 1)
    run.add("worker2", LOST)
    for number in at_the_peer:
        run.message("peer", RECEIVE, number)
    assert ("out_reordered" in run.findings()) == (at_the_peer == (2, 1))


@pytest.mark.parametrize("is_shown", [False, True])
def test_the_ledger_takes_no_twin_for_the_last_because_it_heard_late(is_shown):
    run = Run()
    run.mode = "twin"
    run.resume("twin1")
    run.add("twin1", COMMIT, aux=1)
    run.resume("twin2", id=1, aux=is_shown)
    commit(run, "twin2", 1)
    run.add("twin1", ACCEPTED, id=1)
    assert ("checkpoint_never_shown" in run.findings_of_the_ledger()) == (not is_shown)


@pytest.mark.parametrize("last", ["app1", "app2"])
def test_a_send_stays_parked_only_if_its_process_has_gone(last):
    run = Run()
    run.resume("app1")
    run.message("app1", SEND, 1)
    run.add("app1", LOST)
    run.resume(last, flags=FRESH)
    run.parked = [1]
    assert ("parked_copy_stays" in run.findings()) == (last == "app1")


@pytest.mark.parametrize("complete, abort", [(0, REFLECTED), (0, 0), (FROM_GATEWAY, REFLECTED), (REFLECTED, REFLECTED)])
def test_an_abort_ends_nothing_only_if_it_answers_a_stray_packet_behind_its_senders_close(complete, abort):
    run = Run()
    run.add("wire", WIRE_OTHER, stream=SHUTDOWN_COMPLETE, flags=complete)
    run.add("wire", WIRE_OTHER, stream=ABORT, flags=abort)
    run.time += SECOND
    run.add("peer", DOWN)
    assert ("abort_from_peer" in run.findings()) == ((complete, abort) != (0, REFLECTED))
