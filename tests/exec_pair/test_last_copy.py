"""When a gateway loses its state, `hitless exec` may have the last copy of what the peers have sent."""

import errno
import re
import shutil
import signal

import hitless
import lab as the_lab
import pytest
from lab import BY_REST, eventually

ADDRESS, COUNT = "192.0.2.30", 600  # more messages than a socket holds
BACKLOG = [b"%d" % number for number in range(COUNT)]
# It reads on its second port at once, and on the first only when it is told to.
READER = """
door, other = listening(kind=socket.%s), listening(PORT + 1, socket.SOCK_SEQPACKET)
ours = door.accept()[0] if %s else None
say("marked", other.recv(10))
sys.stdin.readline()
ours = ours or (door.accept()[0] if door.type == socket.SOCK_STREAM else door)
numbers = []
try:
    while (ours.type == socket.SOCK_STREAM or len(numbers) < %d) and (got := ours.recv(2000)):
        numbers.append(int(got))
    end = 0
except OSError as error:
    end = error.errno
say("read", len(numbers), numbers == sorted(set(numbers)), end)
say("then", other.recv(10))
time.sleep(100)
"""


@pytest.fixture(scope="module")
def single(lab):
    lab.add_single("s", ADDRESS, "203.0.113.30")
    yield lab.endpoint("s")
    lab.kill("s")


@pytest.fixture
def gateway(lab, single, monkeypatch):
    """One of its own, in place of the pair that the other tests share."""
    monkeypatch.setattr(the_lab, "SERVICE", [ADDRESS])
    start_afresh(lab)  # so that it counts messages from zero
    return ["--pair", "peer", "-g", single]


def start_afresh(lab):
    lab.kill("s")
    shutil.rmtree(lab.folder / "s/state", ignore_errors=True)
    lab.start("s")
    eventually(lambda: lab.status("s").get("role") == "primary")


def leave_behind(lab, program, peer, port, shut_down=False):
    association = peer.connect(port)
    for number in range(COUNT):
        peer.send(association, b"%d" % number)
    if shut_down:
        peer.client.shutdown(association)
        eventually(lambda: peer.of(hitless.Down))
    eventually(lambda: (status := lab.status("s")) and status["counters"]["sctp"]["messages_received"] == COUNT)
    peer.send(peer.connect(port + 1), b"mark")
    program.await_saying("marked")


@pytest.mark.parametrize(
    "kind, accepts, shut_down, end",
    [
        pytest.param("SOCK_STREAM", True, False, errno.ECONNRESET, id="accepted"),
        pytest.param("SOCK_STREAM", True, True, 0, id="shut down"),
        pytest.param("SOCK_STREAM", False, False, errno.ECONNRESET, id="not yet accepted"),
        pytest.param("SOCK_SEQPACKET", False, False, 0, id="one-to-many"),
    ],
)
def test_a_program_reads_its_backlog_though_the_gateway_has_lost_it(
    lab, run, peer, port, kind, accepts, shut_down, end
):
    program = run(READER % (kind, accepts, COUNT))
    leave_behind(lab, program, peer, port, shut_down)
    start_afresh(lab)
    program.await_turn(2)
    program.tell()
    assert program.await_saying("read") == [f"{COUNT} True {end}"]
    peer.send(peer.connect(port + 1), b"anew")
    assert program.await_saying("then") == ["b'anew'"]


def test_a_successor_reads_what_it_had_yet_to_take_up_when_the_gateway_lost_it(lab, run, peer, port):
    predecessor = run(READER % ("SOCK_STREAM", True, COUNT))
    leave_behind(lab, predecessor, peer, port)
    predecessor.stop()
    late = """
other = listening(PORT + 1); held = other.accept(), other.accept(); say("marked"); sys.stdin.readline()
ours = listening(); say("read", [int(each.recv(2000)) for each in [ours.accept()[0]] * %d] == list(range(%d)))
"""
    program = run(late % (COUNT, COUNT))
    peer.connect(port + 1)
    program.await_saying("marked")
    start_afresh(lab)
    program.await_turn(2)
    program.tell()
    assert program.await_saying("read") == ["True"]


@pytest.mark.parametrize("accepts", [True, False], ids=["accepted", "not yet accepted"])
def test_a_backlog_that_no_successor_can_get_is_set_aside(lab, run, peer, port, accepts, aside):
    program = run(READER % ("SOCK_STREAM", accepts, COUNT), "--claim-within", 2)
    leave_behind(lab, program, peer, port)
    start_afresh(lab)
    program.await_turn(2)
    program.stop()
    assert "unread_" not in program.log()
    assert [each for each in aside.payloads("state_lost") if each != b"mark"] == BACKLOG


@pytest.mark.parametrize(
    "kind, accepts",
    [("SOCK_STREAM", True), ("SOCK_STREAM", False), ("SOCK_SEQPACKET", False)],
    ids=["accepted", "not yet accepted", "one-to-many"],
)
def test_a_planned_restart_waits_for_the_backlog_that_the_gateway_has_lost(lab, run, peer, port, kind, accepts):
    program = run(READER % (kind, accepts, COUNT), "--claim-within", 1000)
    leave_behind(lab, program, peer, port)
    start_afresh(lab)
    program.await_turn(2)
    program.terminate()
    eventually(lambda: "first reads" in program.log() or program.poll() is not None)
    assert "unread" not in program.log()
    program.tell()
    program.wait(the_lab.TIMEOUT_S)
    assert f"messages_read={COUNT + 1}" in program.log() and "unread" not in program.log()


def test_a_close_while_a_stop_is_put_off_leaves_a_living_associations_messages(lab, run, peer, port):
    text = """
door, other = listening(), listening(PORT + 1, socket.SOCK_SEQPACKET)
ours = door.accept()[0]
say("marked", other.recv(10))
sys.stdin.readline()
say("offered", other.recv(10, socket.MSG_PEEK))
sys.stdin.readline()
other.close()
"""
    program = run(text + "os._exit(0)", "--claim-within", 1000)
    leave_behind(lab, program, peer, port)
    start_afresh(lab)
    program.await_turn(2)
    peer.send(peer.connect(port + 1), b"anew")
    program.tell()
    program.await_saying("offered")
    program.terminate()
    eventually(lambda: "first reads" in program.log())
    program.tell()
    program.wait(the_lab.TIMEOUT_S)
    successor = run("ours = listening(PORT + 1, socket.SOCK_SEQPACKET); say('first', ours.recv(10).decode())")
    assert successor.await_saying("first") == ["anew"]


@pytest.mark.parametrize("how", ["crash", "kill"])
def test_a_successor_can_be_fed_the_backlog_that_the_gateway_has_lost(lab, run, peer, port, aside, how):
    program = run(READER % ("SOCK_SEQPACKET", False, COUNT))
    leave_behind(lab, program, peer, port)
    start_afresh(lab)
    program.await_turn(2)
    getattr(program, how)()
    successor = run("ours = listening(kind=socket.SOCK_SEQPACKET)\nwhile True: say('read', ours.recv(10).decode())")
    peer.connect(port)
    aside.await_payloads(COUNT)
    aside.feed_on_successor(
        port, "--name", ",".join(each["name"] for each in aside.items() if each["local_port"] == port)
    )
    assert [each.encode() for each in successor.await_saying("read", COUNT)] == BACKLOG
    eventually(lambda: set(aside.payloads()) <= {b"mark"})  # which was for the other port


def test_the_last_copies_leave_the_store_once_the_program_has_finished_them(lab, run, peer, port, aside):
    program = run(READER % ("SOCK_STREAM", True, COUNT), *BY_REST)
    leave_behind(lab, program, peer, port)
    start_afresh(lab)
    aside.await_payloads(COUNT)
    program.tell()
    program.await_saying("read")
    eventually(lambda: aside.payloads() == [])


@pytest.mark.parametrize("accepts", [True, False], ids=["accepted", "not yet accepted"])
def test_a_program_waits_with_its_backlog_if_a_twin_owns_the_next_lineage(lab, run, peer, port, accepts, tmp_path):
    counters = tmp_path / "counters"
    program = run(READER % ("SOCK_STREAM", accepts, COUNT), "--counters", counters)
    leave_behind(lab, program, peer, port)
    is_owner = lambda: re.search(r"^hitless_exec_owner.* 1$", counters.read_text(), re.MULTILINE)
    eventually(is_owner)
    program.send_signal(signal.SIGSTOP)
    start_afresh(lab)
    twin = run("time.sleep(100)", "--cold-standby")  # so that it cannot lose its place and then depose the program
    twin.await_turn()
    program.send_signal(signal.SIGCONT)
    eventually(lambda: not is_owner() or "A twin has taken over" in twin.log())  # A starved twin loses its place.
    program.tell()
    assert program.await_saying("read") == [f"{COUNT} True {errno.ECONNRESET}"]
