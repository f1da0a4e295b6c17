"""What a program's successor gets, and what is counted. The program is sockets.py, which the test operates by hand."""

import contextlib
import itertools
import select
import signal
import socket
import sys
import time

import pytest
import sockets
from places import *

_ports = itertools.count(25000, 2)  # below the ephemeral ones, which a connection to a program may have taken
NGAP = 60
NG_SETUP, NG_SETUP_RESPONSE, NG_SETUP_FAILURE = b"\x00\x15\x00 request", b"\x20\x15\x00 response", b"\x40\x15\x00 no"
END = "MSG_EOR"


@pytest.fixture
def program(run):
    def start(*options):
        control = next(_ports)
        process = run(sys.executable, "-B", HERE / "sockets.py", control, options=options)
        process.read_through(b"ready")
        process.machine = sockets.reach("127.0.0.1", control)
        return process

    return start


def listen(process, port, *arguments, **keywords):
    door = process.machine.socket(*arguments, **keywords)
    door.listen("0.0.0.0", port)
    return door


def visit(linux, port, local_port=0):
    peer = linux.socket(events=["association", "shutdown"])
    peer.call("bind", (GUEST, local_port))
    peer.call("connect", (GATEWAY, port))
    peer.receive()
    return peer


def crash(process):
    """The program alone, so `hitless exec` sees it die."""
    process.signal_program(signal.SIGKILL)
    assert process.wait(TIMEOUT_S) == 128 + signal.SIGKILL


def receive_without_a_rest(ours, *room):
    """A receive that waited would let the sidecar take the program to be done with its earlier reads."""
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(BlockingIOError):
            return ours.receive(*room, flags=socket.MSG_DONTWAIT)


def texts(ours, count):
    return [ours.receive()[0] for _ in range(count)]


@pytest.mark.parametrize("mode", [(), ("--one-way",)], ids=["default", "one-way"])
def test_all_that_was_unread_reaches_the_successor_and_nothing_that_was_read(linux, program, mode):
    first, port = program(), next(_ports)
    door = listen(first, port)
    peers = [visit(linux, port) for _ in range(3)]
    read, stalled = door.accept(), door.accept()  # The third is never accepted.
    for peer in peers:
        for text in (b"one", b"two", b"three"):
            peer.send(text)
    assert (read.receive()[0], receive_without_a_rest(read)[0]) == ("one", "two")
    read.send(b"last write")
    assert peers[0].receive() == ("last write", END)
    assert receive_without_a_rest(stalled, 2) == ("on",)
    crash(first)
    late = visit(linux, port)
    late.send(b"while nobody was there")

    second = program(*mode)
    door = listen(second, port)
    accepted = [door.accept() for _ in range(4)]
    assert texts(accepted[0], 1) == ["three"]
    assert texts(accepted[1], 3) == texts(accepted[2], 3) == ["one", "two", "three"]
    assert texts(accepted[3], 1) == ["while nobody was there"]
    assert [peer.readiness(select.POLLIN) for peer in peers] == [[]] * 3
    assert accepted[3].readiness(select.POLLIN, 0.2) == []  # so that it rests

    second.terminate()
    before, after = first.counters(), second.counters()
    assert (before["messages_read"], before["writes_lost"], after["messages_read"]) == (2, 0, 8)
    assert before["unread_handed_over"] <= 7 and (before["messages_set_aside"], after["messages_set_aside"]) == (2, 0)
    assert after["reads_in_doubt"] == (0 if mode else after["messages_read"])
    assert (after["associations_inherited"], after["sudden_successions"]) == (3, 0)


def test_a_socket_that_is_not_read_holds_up_no_other(linux, program):
    process, port = program(), next(_ports)
    door = listen(process, port)
    flooding, other = visit(linux, port), visit(linux, port)
    stalled, served = door.accept(), door.accept()
    sent = flooding.fill(50_000, at_least=31)
    assert sent > 30
    for _ in range(3):
        other.send(b"ping")
        assert served.receive() == ("ping", END)
    assert {stalled.receive()[0] for _ in range(sent)} == {sockets.brief(bytes(50_000))}


def test_a_twin_takes_over_from_one_that_hangs_and_that_one_is_ended_over_what_it_has_read(linux, program):
    first, port = program(), next(_ports)
    door = listen(first, port)
    peer, ours = visit(linux, port), door.accept()
    second = program()
    twins_door = listen(second, port)
    peer.send(b"offered to both")
    ours.wait()
    first.send_signal(signal.SIGSTOP)
    twins = twins_door.accept()
    assert twins.receive() == ("offered to both", END)

    ours.send(b"from the deposed")
    assert ours.receive() == ("offered to both", END)
    first.send_signal(signal.SIGCONT)
    assert first.wait(TIMEOUT_S) == 125
    twins.send(b"from the twin")
    assert peer.receive() == ("from the twin", END)
    assert first.counters()["writes_lost"] == 1
    second.terminate()
    assert second.counters()["sudden_successions"] == 1


def test_a_twin_that_hangs_with_nothing_read_finds_its_sockets_broken(linux, program):
    first, port = program(), next(_ports)
    door = listen(first, port)
    _, ours = visit(linux, port), door.accept()
    twins_door = listen(program(), port)
    time.sleep(0.2)  # for its last commit to be accepted
    first.send_signal(signal.SIGSTOP)
    twins_door.accept()
    first.send_signal(signal.SIGCONT)
    with pytest.raises(ConnectionResetError):
        ours.receive()


def set_up_ng(asker, answerer, answer=NG_SETUP_RESPONSE):
    asker.send(NG_SETUP, protocol=NGAP)
    assert answerer.call("recv", 100) == NG_SETUP
    answerer.send(answer, protocol=NGAP)
    assert asker.call("recv", 100) == answer


def test_ng_setup_is_replayed_before_any_data_and_a_rejection_aborts(linux, program):
    first, port = program(), next(_ports)
    door = listen(first, port)
    peers = [visit(linux, port), visit(linux, port)]
    for peer in peers:
        set_up_ng(peer, door.accept())
    first.terminate()
    first.wait()
    peers[0].send(b"data")

    second = program("--on-succession", "keep")
    door = listen(second, port)
    kept, rejected = door.accept(), door.accept()
    assert kept.call("recv", 100) == rejected.call("recv", 100) == NG_SETUP
    assert kept.readiness(select.POLLIN, 0.05) == []
    kept.send(NG_SETUP_RESPONSE, protocol=NGAP)
    rejected.send(NG_SETUP_FAILURE, protocol=NGAP)
    assert kept.receive() == ("data", END)
    kept.send(b"answer")
    assert peers[0].receive() == ("answer", END)
    assert peers[1].receive()[0] == "lost"
    second.terminate()
    assert [second.counters()[name] for name in ("replays_done", "replays_failed", "answers_withheld")] == [1, 1, 2]


@pytest.mark.parametrize("style", ["one", "many"])
def test_a_successor_that_connects_is_given_the_association_and_the_old_answer(linux, program, style):
    port = next(_ports)
    door = linux.socket()
    door.listen(GUEST, port)
    first = program()
    ours = first.machine.socket()
    ours.call("connect", (GUEST, port))
    peer = door.accept()
    set_up_ng(ours, peer)
    crash(first)

    ours = program("--on-succession", "keep").machine.socket(style)
    ours.send(NG_SETUP, to=(GUEST, port), protocol=NGAP)
    assert ours.call("recv", 100) == NG_SETUP_RESPONSE
    ours.send(b"data", to=(GUEST, port))
    assert peer.receive() == ("data", END)
    assert door.readiness(select.POLLIN) == []


def test_what_a_successor_does_not_take_up_is_aborted_and_no_longer_listened_for(linux, program):
    first, port = program(), next(_ports)
    listen(first, port)
    peer = visit(linux, port)
    crash(first)
    second = program("--claim-within", 0.2)
    assert peer.receive()[0] == "lost"
    eventually(lambda: linux.socket().call("connect_ex", (GATEWAY, port)) != 0)
    second.terminate()
    assert second.counters()["associations_unclaimed"] >= 1


def test_close_on_exit_shuts_down(linux, program):
    process, port = program("--close-on-exit"), next(_ports)
    door = listen(process, port)
    peer, _ = visit(linux, port), door.accept()
    crash(process)
    assert peer.receive()[0] == "shutdown"


def test_a_peers_restart_keeps_the_socket(linux, program):
    process, port = program(), next(_ports)
    door = listen(process, port, events=["association"])
    peer, ours = visit(linux, port, port), door.accept()
    peer.send(b"before")
    assert texts(ours, 2) == ["up", "before"]
    with aborts_lost():
        peer.linger(0)
        peer.close()
        peer = visit(linux, port, port)
    peer.send(b"after")
    assert texts(ours, 2) == ["restart", "after"]
    ours.send(b"answer")
    assert peer.receive() == ("answer", END)


@pytest.mark.parametrize("while_away", [True, False])
def test_a_successor_answers_a_peer_that_has_restarted(linux, program, while_away):
    first, port = program(), next(_ports)
    listen(first, port, "many")
    peer = visit(linux, port, port)
    peer.send(b"before")
    with aborts_lost():
        peer.linger(0)
        peer.close()
        if while_away:
            crash(first)
        peer = visit(linux, port, port)
    if not while_away:
        crash(first)
    peer.send(b"after")
    ours = listen(program(), port, "many")
    while ours.receive()[0] != "after":
        pass
    ours.send(b"answer", to=(GUEST, port))
    assert peer.receive() == ("answer", END)


@pytest.mark.parametrize("restarts", [1, 2])
def test_a_successor_that_connects_gets_the_unread_messages_and_then_the_restarted_association(
    linux, program, restarts
):
    first, port = program(), next(_ports)
    listen(first, port, "many")
    peer = visit(linux, port, port)
    for _ in range(restarts):
        peer.send(b"before")
        with aborts_lost():
            peer.linger(0)
            peer.close()
            peer = visit(linux, port, port)
    crash(first)
    ours = program("--claim-within", 100).machine.socket(events=["association"])
    ours.call("bind", ("0.0.0.0", port))
    ours.call("connect", (GUEST, port))
    assert texts(ours, 1 + 2 * restarts) == ["up", *["before", "restart"] * restarts]
    ours.send(b"answer")
    assert peer.receive() == ("answer", END)


def test_a_successor_can_peel_off_what_it_has_connected_though_the_peer_has_restarted(linux, program):
    first, port = program(), next(_ports)
    listen(first, port, "many")
    peer = visit(linux, port, port)
    peer.send(b"before")
    with aborts_lost():
        peer.linger(0)
        peer.close()
        peer = visit(linux, port, port)
    peer.send(b"after")
    crash(first)
    door = program().machine.socket("many", events=["association"])
    door.call("bind", ("0.0.0.0", port))
    door.call("connect", (GUEST, port))
    *_, number = door.receive()
    assert texts(door.peel_off(number), 3) == ["before", "restart", "after"]


def test_the_exit_status_is_the_programs_and_a_daemon_is_waited_for(run):
    assert run("sh", "-c", "exit 3").wait(TIMEOUT_S) == 3
    assert run("/nonexistent").wait(TIMEOUT_S) == 127
    daemon = run("sh", "-c", "(sleep 0.2; echo alive; exec sleep 100) &")
    daemon.read_through(b"alive")
    assert daemon.poll() is None
    daemon.terminate()
    assert daemon.wait(TIMEOUT_S) == 128 + signal.SIGTERM


def test_writes_that_meet_the_end_of_their_association_all_come_back(linux, program):
    process, port = program(), next(_ports)
    ours = listen(process, port, "many", events=["association", "send_failed"])
    peer = visit(linux, port)
    assert ours.receive()[0] == "up"
    process.send_signal(signal.SIGSTOP)
    peer.linger(0)
    peer.close()
    for number in range(150):
        ours.send(b"%d" % number, on=0)
    process.send_signal(signal.SIGCONT)
    notices = [ours.receive() for _ in range(151)]
    assert sorted(int(each[-1]) for each in notices if each[0] == "send_failed") == list(range(150))


def test_data_waits_for_a_link_that_the_successor_connects_late(linux, program):
    port, far_door = next(_ports), linux.socket()
    far_door.listen(GUEST, port + 1)
    first = program()
    door = listen(first, port)
    peer, _ = visit(linux, port), door.accept()
    first.machine.socket().call("connect", (GUEST, port + 1))
    crash(first)
    peer.send(b"to be relayed")

    second = program()
    ours = listen(second, port).accept()
    assert ours.readiness(select.POLLIN, 1.5) == []
    second.machine.socket().call("connect", (GUEST, port + 1))
    assert ours.receive() == ("to be relayed", END)


# It is silent while it works, as a program is that waits for a core. It echoes data, or says that it came too early.
SLOW_PROGRAM = f"""
import select, socket, sys, time
def work():
    end = time.monotonic() + 0.2
    while time.monotonic() < end:
        pass
door = socket.socket(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_SCTP)
door.bind(("", int(sys.argv[1])))
door.listen()
print("ready", flush=True)
ours = door.accept()[0]
ours.recv(100)
ours.send({NG_SETUP_RESPONSE})
work()
too_early = select.select([ours], [], [], 0)[0]
print("open", flush=True)
while text := ours.recv(100):
    print("read", flush=True)
    work()
    ours.send(b"too early" if too_early else text)
"""


def test_a_program_that_is_still_at_work_is_neither_stopped_nor_given_data_after_its_replay(linux, run):
    port = next(_ports)

    def start():
        process = run(sys.executable, "-c", SLOW_PROGRAM, port, options=["--replay", "ngap", "--on-succession", "keep"])
        process.read_through(b"ready")
        return process

    first, peer = start(), visit(linux, port)
    peer.send(NG_SETUP)
    assert peer.call("recv", 100) == NG_SETUP_RESPONSE
    first.read_through(b"open")
    peer.send(b"last")
    first.read_through(b"read")
    first.terminate()
    assert first.counters()["writes_lost"] == 0
    assert peer.receive() == ("last", END)

    peer.send(b"first")
    start()
    assert peer.receive() == ("first", END)
