"""A planned restart leaves no unseen hole in an answer of many messages, and ends no association needlessly."""

import contextlib
import signal
import time

import hitless
import pytest
from lab import BY_CALL, BY_ECHO, MODES, TIMEOUT_S, eventually
from test_reads import ECHO

# It writes in parts, which are too slow to fill its association. A thread does so, or an event loop.
SLOW_ANSWER = """
ours, parts = listening().accept()[0], []
while True:
    if not parts or (%s and select.select([ours], [], [], 0)[0]):
        parts += range(100000) if ours.recv(100) == b"request" else [-1]
    ours.send(b"%%d" %% parts.pop(0))
    say("sent")
    time.sleep(0.002)
"""


def test_a_starved_sidecar_does_not_take_heartbeats_for_a_long_answer(run, peer, port):
    text = """
ours = listening().accept()[0]
ours.send(ours.recv(100))
select.select([ours], [], [], 0.001)
threading.Thread(target=exec, args=["while True: pass"], daemon=True).start()
while True:
    ours.send(b"beat")
    time.sleep(0.1)
"""
    first = run(text)
    peer.send(peer.connect(port), b"hello")
    peer.await_messages(3)
    first.terminate()
    for _ in range(80):
        if first.poll() is None:
            first.send_signal(signal.SIGSTOP)
            time.sleep(0.09)
            first.send_signal(signal.SIGCONT)
            time.sleep(0.005)
    first.wait(TIMEOUT_S)
    assert "Shutting the association down" not in first.log()


def test_a_late_stall_does_not_hide_that_an_answer_is_unfinished(run, peer, port):
    text = """
ours = listening().accept()[0]
ours.recv(100)
while True:
    ours.send(b"part")
    select.select([ours], [], [], 0.002)
"""
    first = run(text, "--finish-within", 4)
    peer.send(peer.connect(port), b"request")
    peer.await_last(b"part")
    first.terminate()
    eventually(lambda: "Handing over" in first.log())
    time.sleep(3.7)
    first.send_signal(signal.SIGSTOP)
    time.sleep(2)
    first.send_signal(signal.SIGCONT)
    first.wait(TIMEOUT_S)
    assert "Shutting the association down" in first.log()


@pytest.mark.parametrize("protocol", ["none", "m3ua"])
@pytest.mark.parametrize("parts", [4, 1000], ids=["in time", "too long"])
def test_an_answer_that_a_slow_timer_paces_is_finished_or_reported(run, peer, port, parts, protocol):
    text = f"""
ours = listening().accept()[0]
ours.recv(100)
for number in range({parts}):
    ours.send(b"%d" % number)
    select.select([ours], [], [], 0.25)
ours.recv(100)
"""
    first = run(text, "--finish-within", 3, "--replay", protocol)
    peer.send(peer.connect(port), b"request")
    peer.await_messages(1)
    first.stop()
    if parts == 4:
        assert peer.await_messages(4) == [b"0", b"1", b"2", b"3"]
    assert ("If that was an answer, its end is lost" in first.log()) == (parts != 4)


@MODES
def test_a_stall_of_the_gateways_alone_leaves_no_hole(lab, run, peer, port, mode):
    first = run(ECHO % "sys.stdin.readline(); ours.send(b'first part')", *mode)
    peer.send(peer.connect(port), b"request")
    first.await_saying("read")
    for node in "ab":
        lab.processes[node].send_signal(signal.SIGSTOP)
    first.tell()
    first.terminate()
    time.sleep(1.3)
    for node in "ab":
        lab.processes[node].send_signal(signal.SIGCONT)
    first.wait(TIMEOUT_S)
    lab.await_protection()
    assert peer.await_messages(2) == [b"first part", b"request"]


@pytest.mark.parametrize("kind", ["SOCK_STREAM", "SOCK_SEQPACKET"])
def test_a_planned_restart_ends_the_association_of_a_stuck_peer_whose_answer_it_cuts(run, peer, port, kind):
    text = f"""
door = listening(kind=socket.{kind})
ours = door if door.type == socket.SOCK_SEQPACKET else door.accept()[0]
while True:
    message, sender = ours.recvfrom(100)
    say("read", message.decode())
    for number in range(30 if message == b"request" else 0):
        ours.sendto((b"%d" % number).ljust(100000), sender)
        say("sent")
"""
    first = run(text, "--finish-within", 0.3)
    association = peer.connect(port)
    peer.send(association, b"request")
    peer.send(association, b"unread")
    first.await_saying("sent", 10)
    first.stop()
    second = run(text)
    assert second.await_saying("read")[0] == "unread"
    (down,) = eventually(lambda: peer.of(hitless.Down))
    assert down.reason == hitless.CloseReason.SHUTDOWN
    got = [int(each) for each in peer.got()]
    assert len(got) >= 10 and got == list(range(len(got)))


@pytest.mark.parametrize("protocol, contract", [("m3ua", ()), ("none", BY_ECHO)], ids=["m3ua", "none"])
def test_a_planned_restart_keeps_the_association_of_a_peer_that_is_only_slower_than_the_program(
    run, peer, port, protocol, contract
):
    text = """
ours = listening().accept()[0]
def listen():
    while message := ours.recv(100):
        say("read")
        ours.send(message)
threading.Thread(target=listen).start()
sys.stdin.readline()
while True:
    ours.send(bytes(100000))
    say("sent")
"""
    first = run(text, "--finish-within", 4, "--replay", protocol, *contract)
    association = peer.connect(port)
    peer.send(association, b"hello")
    peer.await_messages(1)
    first.tell()
    first.await_saying("sent", 10)
    first.terminate()
    while first.poll() is None:
        peer.read_a_little()
        time.sleep(0.02)
    run(text)
    peer.send(association, b"again")
    eventually(lambda: b"again" in peer.got() or peer.of(hitless.Down))
    assert peer.of(hitless.Down) == []


def test_a_slow_peer_sees_no_hole_where_a_planned_restart_cuts_an_event_loops_answer(run, peer, port):
    text = """
ours, parts = listening().accept()[0], []
while True:
    readable, writable, _ = select.select([ours], [ours] if parts else [], [])
    if readable:
        parts += range(1000) if ours.recv(100) == b"request" else [-1]
    if writable:
        ours.send((b"%d" % parts.pop(0)).ljust(100000))
        say("sent")
"""
    first = run(text)
    association = peer.connect(port)
    peer.send(association, b"request")
    first.await_saying("sent", 10)
    first.terminate()
    while first.poll() is None:
        peer.read_a_little()
        time.sleep(0.1)
    run(text)
    peer.send(association, b"again")
    eventually(lambda: peer.of(hitless.Down) or int(peer.got()[-1]) == -1)
    got = [int(each) for each in peer.got()]
    assert got == list(range(len(got)))


@pytest.mark.parametrize("loop", [False, True], ids=["thread", "loop"])
def test_a_fast_peer_sees_no_hole_where_a_planned_restart_cuts_a_long_answer(run, peer, port, loop):
    first = run(SLOW_ANSWER % loop, "--replay", "none")
    association = peer.connect(port)
    peer.send(association, b"request")
    first.await_saying("sent", 10)
    first.stop()
    run(SLOW_ANSWER % loop)
    with contextlib.suppress(hitless.NoAssociation):
        peer.send(association, b"again")
    eventually(lambda: peer.of(hitless.Down) or b"-1" in peer.got())
    got = [int(each) for each in peer.got()]
    assert got == list(range(len(got)))


@pytest.mark.parametrize("loop", [False, True], ids=["thread", "loop"])
def test_a_signaling_request_is_set_aside_if_a_planned_restart_cuts_its_answer(run, peer, port, aside, loop):
    first = run(SLOW_ANSWER % loop, "--replay", "m3ua", *BY_CALL, "--drain-for", 0.1)
    peer.send(peer.connect(port), b"request")
    first.await_saying("sent", 10)
    first.stop()
    run(SLOW_ANSWER % loop)
    assert aside.await_payloads(1) == [b"request"]
    assert "If that was an answer, its end is lost" in first.log() and peer.of(hitless.Down) == []


def test_a_planned_restart_that_cuts_an_answer_keeps_the_other_associations(run, new_peer, port):
    text = """
door = listening()
quiet, ours = door.accept()[0], door.accept()[0]
quiet.send(quiet.recv(100))
ours.recv(100)
while True:
    ours.send(b"part")
    time.sleep(0.002)
"""
    first, quiet, asker = run(text), new_peer(), new_peer()
    association = quiet.connect(port)
    quiet.send(association, b"first")
    asker.send(asker.connect(port), b"request")
    asker.await_messages(10)
    first.stop()
    eventually(lambda: asker.of(hitless.Down))
    run("door = listening(kind=socket.SOCK_SEQPACKET); door.sendto(*door.recvfrom(100)); time.sleep(100)")
    quiet.send(association, b"second")
    assert quiet.await_messages(2) == [b"first", b"second"]


def test_a_planned_restart_keeps_the_association_of_an_asp_with_traffic_of_its_own(run, peer, port):
    text = """
ours = listening().accept()[0]
ours.recv(100)
while True:
    ours.send(b"data")
    time.sleep(0.002)
"""
    first = run(text, "--replay", "m3ua", "--finish-within", 0.3)
    association = peer.connect(port)
    peer.send(association, b"hello")
    peer.await_messages(10)
    first.stop()
    run(ECHO % "")
    peer.send(association, b"again")
    peer.await_last(b"again")


@pytest.mark.parametrize(
    "payload_protocol, every_s, contract",
    [(18, 0.002, ()), (0, 0.2, ()), (0, 0.002, BY_ECHO)],
    ids=["s1ap", "heartbeats", "stream"],
)
def test_a_planned_restart_keeps_the_association_of_a_busy_program(
    run, peer, port, payload_protocol, every_s, contract
):
    text = f"""
ours = listening().accept()[0]
ours.send(ours.recv(100))
select.select([ours], [], [], 0.001)
threading.Thread(target=exec, args=["while True: pass"], daemon=True).start()
info = bytes(8) + ({payload_protocol}).to_bytes(4, "big") + bytes(20)
while True:
    ours.sendmsg([b"data"], [(socket.IPPROTO_SCTP, 1, info)])  # SCTP_SNDRCV
    time.sleep({every_s})
"""
    first = run(text, "--finish-within", 2, *contract)
    association = peer.connect(port)
    peer.send(association, b"hello")
    peer.await_messages(3)
    first.stop()
    assert "Shutting the association down" not in first.log()
    run(ECHO % "")
    peer.send(association, b"again")
    peer.await_last(b"again")
