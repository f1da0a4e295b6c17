"""The rig's checker must find errors that its `selftest` cannot plant in a live run.

Each history here is written twice, with and without the error that it is named after.
"""

import collections
import os
import struct
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "promises"))
import ledger  # noqa: E402
from rig import FROM_SPOOL, RECEIVE, RECORD, UP  # noqa: E402

# These are as in tests/promises/common.h.
Record = collections.namedtuple("Record", "time id aux conn len hash stream flags type name", defaults=[0] * 10)
SEND, DIAL, DOWN, SEND_FAILED, ACCEPTED, RESUMED, DEPOSED, LOST, COMMIT, WIRE_DATA = 1, 3, 5, 6, 7, 8, 9, 10, 11, 13
OPENING, RULE_BROKEN, SPOOL_RELEASED, EXITED_IN_ORDER, COMMIT_SEEN, WRITE_SEEN = 21, 24, 25, 26, 27, 28
WIRE_ACK, INHERITED, SPOOLED, SPOOL_END, DIAL_FAILED = 14, 17, 18, 19, 20
MAYBE_SEEN, LATE, NEVER_SENT, SENDS_MAY_BE_MISSING, FRESH, NEEDS_NO_COMMIT = 1, 2, 4, 16, 32, 32
WHOLE_MESSAGE, FROM_GATEWAY = 3, 64
CRASHED, STOPPED = 1, 2
UP_TWICE = 1
CONN, LINEAGE, PROTOCOL = 1 << 16 | 5000, 1 << 48, 3
HISTORIES = []


def hash_of(number):
    value = PROTOCOL + 16
    for word in number, 0:
        value = (value ^ word) * 0x9E3779B97F4A7C15 % 2**64
        value ^= value >> 29
    return (value ^ value >> 32) % 2**32


class Run:
    """The records of a run with one association."""

    def __init__(self):
        self.logs, self.time, self.tenures = collections.defaultdict(list, wire=[]), 0, 0
        self.mode, self.aside, self.parked = "plain", [], []
        self.add("peer", DIAL)
        self.add("peer", UP)

    def add(self, log, kind, **fields):
        self.time += 1_000_000
        self.logs[log].append(Record(**dict(time=self.time, conn=CONN, type=kind) | fields))

    def message(self, log, kind, number, **fields):
        self.add(log, kind, **dict(id=number, len=16, hash=hash_of(number), name=LINEAGE | number) | fields)

    def resume(self, log, **fields):
        self.tenures += 1
        self.add(log, RESUMED, len=self.tenures, **fields)
        if self.tenures == 1:
            self.add(log, UP)

    def deliver(self, log, number, **fields):
        self.message("peer", SEND, number)
        self.message("wire", WIRE_DATA, number, aux=1000 + number, flags=WHOLE_MESSAGE)
        self.message(log, RECEIVE, number, **fields)

    def fail(self, log):
        for each in log, "peer":
            self.add(each, DOWN, aux=1)

    def start_program(self, log, ending):
        self.mode = "socket"
        self.add(log, RESUMED, aux=ending)
        self.add(log, OPENING)

    def write(self, folder):
        for name, records in self.logs.items():
            packed = (RECORD.pack(*each) for each in [Record(id=len(records)), *records])
            Path(folder, f"{name}.rec").write_bytes(b"".join(packed))

    def findings_of_the_ledger(self):
        with tempfile.TemporaryDirectory() as folder:
            self.write(folder)
            return set(ledger.account(folder, self.mode)["found"])

    def findings(self):
        checker = Path(os.environ["HITLESS_BIN"]).parent / "test-bin/promises-check"
        with tempfile.TemporaryDirectory() as folder:
            self.write(folder)
            for name, numbers in ("aside.txt", self.aside), ("parked.txt", self.parked):
                lines = (f"{PROTOCOL} {struct.pack('2Q', number, 0).hex()}\n" for number in numbers)
                Path(folder, name).write_text("".join(lines))
            output = subprocess.check_output([checker, folder, f"mode={self.mode}", "relays=1"], text=True)
        return {line.split()[1] for line in output.splitlines() if line.startswith("finding ")}


@HISTORIES.append
def in_duplicate_after_release(run, planted):
    run.resume("app1")
    run.deliver("app1", 1, flags=FROM_SPOOL)
    if planted:
        run.add("app1", SPOOL_RELEASED)
    run.resume("app2")
    run.message("app2", RECEIVE, 1, flags=FROM_SPOOL | MAYBE_SEEN)


@HISTORIES.append
def in_duplicate_after_finish(run, planted):
    run.resume("app1")
    run.deliver("app1", 1)
    if planted:
        run.add("app1", EXITED_IN_ORDER)
    run.resume("app2")
    run.message("app2", RECEIVE, 1, flags=MAYBE_SEEN)


@HISTORIES.append
def spool_repeats_living_instance(run, planted):
    run.mode = "twin"
    run.resume("twin1")
    run.deliver("twin1", 1)
    run.add("twin1", COMMIT, aux=1)
    run.add("twin1", ACCEPTED, id=1)
    run.resume("twin2", id=1, aux=1)
    run.message("twin2", RECEIVE, 1, flags=FROM_SPOOL | MAYBE_SEEN)
    if planted:
        run.add("twin1", DEPOSED)


@HISTORIES.append
def in_reordered_by_late_spool(run, planted):
    run.resume("app")
    for number in 1, 2:
        run.message("peer", SEND, number)
    for number in (2, 1) if planted else (1, 2):
        run.message("app", RECEIVE, number, flags=FROM_SPOOL | LATE)


@HISTORIES.append
def up_twice_in_tenure(run, planted):
    run.resume("app")
    if planted:
        run.add("app", RULE_BROKEN, aux=UP_TWICE)


@HISTORIES.append
def out_failed_on_live_association(run, planted):
    run.resume("app")
    run.message("app", SEND, 1)
    run.add("app", ACCEPTED, id=1)
    run.message("app", SEND_FAILED, 1)
    if not planted:
        run.fail("app")


@HISTORIES.append
def notice_before_send(run, planted):
    run.resume("app")
    for kind in (SEND_FAILED, SEND) if planted else (SEND, SEND_FAILED):
        run.message("app", kind, 1)


@HISTORIES.append
def notice_for_unknown_send(run, planted):
    run.resume("app")
    run.message("app", SEND, 1)
    run.message("app", SEND_FAILED, 1, stream=1 if planted else 0)


@HISTORIES.append
def out_never_sent_was_sent(run, planted):
    run.resume("app")
    run.message("app", SEND, 1)
    run.message("wire", WIRE_DATA, 1, aux=1000, flags=FROM_GATEWAY | WHOLE_MESSAGE)
    run.message("app", SEND_FAILED, 1, flags=NEVER_SENT if planted else 0)


def tell_a_successor_again(run, **fields):
    run.resume("app1")
    run.message("app1", SEND, 1)
    run.message("app1", SEND_FAILED, 1)
    run.resume("app2")
    run.message("app2", SEND_FAILED, 1, **fields)


@HISTORIES.append
def name_of_send_changed(run, planted):
    tell_a_successor_again(run, flags=MAYBE_SEEN, name=LINEAGE | (2 if planted else 1))


@HISTORIES.append
def send_listed_twice(run, planted):
    tell_a_successor_again(run, flags=0 if planted else MAYBE_SEEN)


@HISTORIES.append
def send_listed_after_finish(run, planted):
    run.resume("app1")
    run.message("app1", SEND, 1)
    run.message("app1", SEND_FAILED, 1)
    if planted:
        run.add("app1", EXITED_IN_ORDER)
    run.resume("app2")
    run.message("app2", SEND_FAILED, 1, flags=MAYBE_SEEN)


@HISTORIES.append
def send_listed_after_release(run, planted):
    run.resume("app1")
    run.message("app1", SEND, 1)
    run.message("app1", SEND_FAILED, 1, flags=FROM_SPOOL)
    if planted:
        run.add("app1", SPOOL_RELEASED)
    run.resume("app2")
    run.message("app2", SEND_FAILED, 1, flags=FROM_SPOOL)


def seat_two_workers(run, second_seat=1):
    run.mode = "worker"
    for log, seat, number in ("worker1", 0, 1), ("worker2", second_seat, 2):
        run.resume(log, stream=seat)
        run.deliver(log, number)
        run.add(log, COMMIT, aux=1)


@HISTORIES.append
def two_workers_in_one_seat(run, planted):
    seat_two_workers(run, second_seat=0 if planted else 1)


@HISTORIES.append
def table_behind_message(run, planted):
    seat_two_workers(run)
    run.message("worker1", SEND, 9)
    run.add("worker1", COMMIT, aux=2)
    run.message("wire", WIRE_DATA, 9, aux=1000, flags=FROM_GATEWAY | WHOLE_MESSAGE)
    run.message("peer", RECEIVE, 9)
    run.add("worker2", COMMIT_SEEN, id=1, aux=1 if planted else 2)
    run.deliver("worker2", 3)
    run.add("worker2", COMMIT, aux=2)


@HISTORIES.append
def table_order_differs(run, planted):
    seat_two_workers(run)
    for log, writers in ("worker1", (1, 2)), ("worker2", (2, 1) if planted else (1, 2)):
        for writer in writers:
            run.add(log, WRITE_SEEN, id=writer, aux=1)


@HISTORIES.append
def successor_set_aside_answered(run, planted):
    run.start_program("app1", CRASHED)
    for number in 1, 2:
        run.deliver("app1", number)
        run.message("app1", SEND, 8 + number, name=number)
        run.message("peer", RECEIVE, 8 + number)
    run.start_program("app2", STOPPED)
    run.aside = [1, 2] if planted else [2]


@HISTORIES.append
def successor_set_aside_unread(run, planted):
    run.start_program("app1", CRASHED)
    run.aside = [1, 2] if planted else [1]
    for number in run.aside:
        run.message("peer", SEND, number)
    run.start_program("app2", STOPPED)


@pytest.mark.parametrize("history", HISTORIES)
def test_the_error_is_found_and_only_if_it_was_planted(history):
    sound, spoilt = Run(), Run()
    history(sound, planted=False)
    history(spoilt, planted=True)
    assert sound.findings() <= {"association_failed"}
    assert history.__name__ in spoilt.findings()


@pytest.mark.parametrize("sender, holder", [("worker1", "worker2"), ("worker2", "worker1")])
@pytest.mark.parametrize(
    "error, finding",
    [
        (None, None),
        ("notice committed", "send_listed_twice"),
        ("before the loss", "send_listed_twice"),
        ("to one worker", "send_listed_twice"),
        ("another name", "name_of_send_changed"),
        ("on the wire", "out_never_sent_was_sent"),
    ],
)
def test_a_relayed_send_comes_back_to_its_sender_too_only_at_a_loss(sender, holder, error, finding):
    run = Run()
    seat_two_workers(run)
    run.message(sender, SEND, 9)
    run.add(sender, COMMIT, aux=2)
    run.add(sender, ACCEPTED, id=2)
    if error == "on the wire":
        run.message("wire", WIRE_DATA, 9, aux=1000, flags=FROM_GATEWAY | WHOLE_MESSAGE)
    told = sender if error == "to one worker" else holder
    run.message(told, SEND_FAILED, 9, flags=NEVER_SENT)
    run.fail(told)
    run.add(told, COMMIT, aux=3)
    if error == "notice committed":
        run.add(told, ACCEPTED, id=3)
    if error != "before the loss":
        run.add(sender, LOST)
    run.message(sender, SEND_FAILED, 9, name=LINEAGE | (8 if error == "another name" else 9))
    if error == "before the loss":
        run.add(sender, COMMIT, aux=3)
        run.add(sender, LOST)
    run.add(holder, LOST)
    assert run.findings() - {"association_failed", "application_told_lost"} == {finding} - {None}


@pytest.mark.parametrize(
    "is_relayed, then, is_lost",
    [(True, "dies", False), (False, "dies", True), (True, "is told", False), (True, "lives", True)]
    + [(False, "is warned and dies", False), (False, "is warned", True), (False, "dies, and another is warned", True)]
    + [(True, "reads the spool and dies", True), (False, "is warned, reads the spool and dies", True)],
)
def test_an_unaccepted_send_may_wait_for_the_seal_only_if_it_is_relayed_or_that_is_told(is_relayed, then, is_lost):
    run = Run()
    run.mode = "worker"
    for log in "worker1", "worker2":
        run.resume(log, hash=1)
    sender = "worker2" if is_relayed else "worker1"
    number = (1000 + int(sender[-1])) << 40
    run.message("peer", SEND, 1)
    run.message(sender, RECEIVE, 1)
    run.message(sender, SEND, number)
    run.add(sender, COMMIT, aux=1)
    for log in "worker1", "worker2":
        run.add(log, LOST)
    if "is warned" in then:
        run.add("worker2" if "another" in then else sender, DOWN, aux=6, flags=SENDS_MAY_BE_MISSING)
    run.resume(sender, hash=1, flags=FRESH)
    if "reads the spool" in then:
        run.add(sender, SPOOLED, name=LINEAGE)
        run.add(sender, SPOOL_END, aux=8)
    if then == "is told":  # No commit follows before the next generation.
        run.message(sender, SEND_FAILED, number, flags=MAYBE_SEEN | NEEDS_NO_COMMIT)
    if "dies" not in then:
        run.add(sender, DEPOSED)
    run.resume("worker3" if "dies" in then else sender, hash=2, flags=FRESH)
    assert ("out_never_accepted" in run.findings()) == is_lost


@pytest.mark.parametrize("is_swapped", [False, True])
def test_a_worker_that_is_offered_a_spool_comes_after_that_lineage(is_swapped):
    run = Run()
    run.mode = "worker"
    run.resume("worker1", hash=3, flags=FRESH)
    for number in 1, 2:
        run.message("peer", SEND, number)
    live, spooled = (2, 1) if is_swapped else (1, 2)
    run.message("worker1", RECEIVE, live)
    run.add("worker1", COMMIT, aux=1)
    run.add("worker1", LOST)
    run.resume("worker2", hash=2, flags=FRESH)
    run.add("worker2", SPOOLED, name=LINEAGE)
    run.message("worker2", RECEIVE, spooled, flags=FROM_SPOOL)
    assert ("in_reordered" in run.findings()) == is_swapped


@pytest.mark.parametrize("between", [[SPOOLED], [], [SPOOL_RELEASED, SPOOLED]])
def test_a_spools_notice_comes_again_only_unreleased_and_in_another_reading(between):
    run = Run()
    run.resume("app")
    run.message("app", SEND, 1)
    run.fail("app")
    for kinds in [SPOOLED], between:
        for kind in kinds:
            run.add("app", kind)
        run.message("app", SEND_FAILED, 1, flags=FROM_SPOOL | MAYBE_SEEN)
    assert ("send_listed_twice" in run.findings()) == (between != [SPOOLED])


def die_with_the_lineage(run, successor_reads):
    """A worker's commit is accepted, and it dies with its lineage. Nobody can then show that commit's checkpoint."""
    run.mode = "worker"
    run.resume("worker1", hash=1)
    run.deliver("worker1", 1)
    run.add("worker1", COMMIT, aux=1)
    run.add("worker1", ACCEPTED, id=1)
    run.message("peer", SEND, 2)
    run.message("wire", WIRE_DATA, 2, aux=1002, flags=WHOLE_MESSAGE)
    run.add("wire", WIRE_ACK, aux=1002, flags=FROM_GATEWAY)
    run.add("peer", DOWN, aux=1)
    run.resume("worker2", hash=1, flags=FRESH)
    for number in successor_reads:
        run.message("worker2", RECEIVE, number, flags=FROM_SPOOL | MAYBE_SEEN)


@pytest.mark.parametrize("reads, lost", [([2], False), ([], True)])
def test_a_commit_stands_though_its_worker_died_with_the_lineage(reads, lost):
    run = Run()
    die_with_the_lineage(run, reads)
    findings = run.findings()
    assert "accepted_commit_undone" not in findings
    assert any(each.startswith("in_sacked_lost") for each in findings) == lost


def test_a_commit_that_a_successor_shows_to_be_undone_is_found():
    run = Run()
    run.mode = "twin"
    run.resume("twin1")
    for commit in 1, 2:
        run.deliver("twin1", commit)
        run.add("twin1", COMMIT, aux=commit)
        run.add("twin1", ACCEPTED, id=commit)
    run.resume("twin2", id=1, aux=1)
    run.message("twin2", RECEIVE, 2)
    run.add("twin2", COMMIT, aux=1)
    run.add("twin2", ACCEPTED, id=1)
    assert "accepted_commit_undone" in run.findings()
    assert "commit_undone" in run.findings_of_the_ledger()


@pytest.mark.parametrize("has_ended", [False, True])
def test_a_successor_without_messages_bears_witness_only_in_its_own_lineage(has_ended):
    run = Run()
    run.mode = "twin"
    run.resume("twin1", flags=FRESH)
    for commit in 1, 2:
        run.deliver("twin1", commit)
        run.add("twin1", COMMIT, aux=commit)
        run.add("twin1", ACCEPTED, id=commit)
    for log, resumed in ("twin2", dict(flags=FRESH) if has_ended else dict(id=1, aux=1)), ("twin3", dict(id=2, aux=1)):
        run.resume(log, **resumed)
        run.add(log, COMMIT, aux=1)
        run.add(log, ACCEPTED, id=1)
    assert ("accepted_commit_undone" in run.findings()) == (not has_ended)


@pytest.mark.parametrize(
    "reads, finding",
    [([2], None), ([], "in_sacked_never_seen"), ([1, 2], "in_repeat_after_confirmed_commit"), ([2, 3], "in_phantom")],
)
def test_the_ledger_lets_a_spool_give_just_what_was_not_committed(reads, finding):
    run = Run()
    die_with_the_lineage(run, reads)
    assert run.findings_of_the_ledger() == {finding} - {None}


@pytest.mark.parametrize(
    "name, finding",
    [
        ("in_duplicate_after_release", "in_repeat_after_release"),
        ("in_reordered_by_late_spool", "in_overtaken"),
        ("out_never_sent_was_sent", "out_never_sent_was_sent"),
    ],
)
def test_the_ledger_finds_the_error_too(name, finding):
    (history,) = (each for each in HISTORIES if each.__name__ == name)
    sound, spoilt = Run(), Run()
    history(sound, planted=False)
    history(spoilt, planted=True)
    assert (sound.findings_of_the_ledger(), spoilt.findings_of_the_ledger()) == (set(), {finding})


@pytest.mark.parametrize(
    "error, is_found",
    [(None, False), ("no loss", True), ("one process", True), ("one generation", True), ("twice at the loss", True)],
)
def test_a_down_comes_to_two_instances_only_if_one_has_it_from_its_own_loss(error, is_found):
    run = Run()
    run.mode = "worker" if error == "one generation" else "twin"
    logs = "app1", "app1" if error == "one process" else "app2"
    for number, log in enumerate(logs):
        run.resume(log, id=number, aux=number, stream=number)
        if error != "no loss":
            run.add(log, LOST)
        run.add(log, DOWN, aux=6)
        if error == "no loss":
            run.add(log, COMMIT, aux=1)
    if error == "twice at the loss":
        run.add("app2", DOWN, aux=6)
    assert ("down_reported_twice" in run.findings()) == is_found


@pytest.mark.parametrize("live, spooled", [(1, 2), (2, 1)])
def test_a_workers_spool_follows_its_lost_lineage_though_the_generation_is_lower(live, spooled):
    run = Run()
    run.mode = "worker"
    for number in 1, 2:
        run.message("peer", SEND, number)
    run.resume("worker1", hash=3, flags=FRESH)
    run.message("worker1", RECEIVE, live)
    run.add("worker1", COMMIT, aux=1)
    run.add("worker1", LOST)
    run.resume("worker1", hash=2, flags=FRESH)
    run.message("worker1", RECEIVE, spooled, flags=FROM_SPOOL | MAYBE_SEEN)
    assert ("in_reordered" in run.findings()) == (spooled < live)


@pytest.mark.parametrize("end, is_open", [(UP, False), (DOWN, False), (None, True)])
def test_the_ledger_misses_the_end_of_a_dial(end, is_open):
    run = Run()
    run.add("peer", DIAL)
    if end:
        run.add("peer", end)
    assert run.findings_of_the_ledger() == ({"open_dial"} if is_open else set())


def test_the_ledger_misses_a_down_that_only_the_application_has_had():
    run = Run()
    run.resume("app")
    run.add("app", DOWN, aux=6)
    assert run.findings_of_the_ledger() == {"open_at_the_peer"}
    run.add("peer", DOWN, aux=1)
    assert run.findings_of_the_ledger() == set()


@pytest.mark.parametrize("error", [None, "both accepted", "one process", "one generation"])
def test_an_up_comes_to_two_instances_only_if_a_loss_leaves_one_commit_unaccepted(error):
    run = Run()
    run.mode = "worker" if error == "one generation" else "twin"
    run.resume("app1")
    run.add("app1", COMMIT, aux=1)
    if error == "both accepted":
        run.add("app1", ACCEPTED, id=1)
    run.add("app1", LOST)
    successor = "app1" if error == "one process" else "app2"
    run.resume(successor, stream=1)
    run.add(successor, UP, flags=MAYBE_SEEN)
    run.add(successor, COMMIT, aux=1)
    run.add(successor, ACCEPTED, id=1)
    if error == "one generation":
        run.logs["app1"].insert(2, Record(time=1, conn=CONN, type=RECEIVE, id=7, name=LINEAGE | 7))
        run.logs[successor].append(Record(time=run.time + 1, conn=CONN, type=RECEIVE, id=8, name=LINEAGE | 8))
    assert ("up_reported_twice" in run.findings()) == bool(error)
