"""However a Diameter program ends, each request has its effect once or is set aside."""

import signal

import hitless
import pytest
from lab import BY_REST, TIMEOUT_S, eventually
from test_closes import leave_backlog
from test_commits import DIE
from test_diameter import ANSWER, REQUEST
from test_reads import diameter

FIRST, LAST = diameter(REQUEST, 1), diameter(REQUEST, 99)
SERVER = """
ours = listening().accept()[0]
while request := ours.recv(100):
    %s
    enter(request); answer(request)
"""


@pytest.fixture
def ledger(tmp_path):
    (tmp_path / "ledger").touch()
    return tmp_path / "ledger"


@pytest.fixture
def start(run, ledger):
    prelude = f"""
ledger = open("{ledger}", "ab", 0)
def enter(request): ledger.write(request[-1:])
def answer(request): ours.send(request[:4] + bytes([{ANSWER}]) + request[5:])
"""
    options = "--replay", "diameter", "--finish-within", 0.2, "--stop-within", 20
    return lambda text, *more: run(prelude + text, *options, *more)


def await_successor(start, peer, association):
    start(SERVER % "")
    peer.send(association, LAST)
    peer.await_last(diameter(ANSWER, 99))


def test_a_request_that_is_answered_and_not_yet_recorded_is_set_aside(start, peer, port, aside):
    first, association = start(SERVER % "answer(request); time.sleep(100)", *BY_REST), peer.connect(port)
    peer.send(association, FIRST)
    peer.await_messages(1)
    first.crash()
    await_successor(start, peer, association)
    assert aside.payloads() == [FIRST] and len(peer.got()) == 2


def test_the_request_of_a_child_that_dies_is_set_aside(start, peer, port, aside):
    start(f"door = listening()\nif os.fork() == 0: ours = door.accept()[0]; ours.recv(100); {DIE}\nos.wait(); input()")
    peer.send(peer.connect(port), FIRST)
    assert aside.await_payloads(1) == [FIRST]


@pytest.mark.parametrize("is_read_first", [True, False], ids=["read before the end", "read after it"])
def test_an_open_request_outlasts_its_association(start, peer, port, aside, is_read_first):
    text = "ours = listening().accept()[0]; input(); ours.recv(100); say('read'); ours.recv(1); say('ended'); input()"
    first, association = start(text), peer.connect(port)
    peer.send(association, FIRST)
    if is_read_first:
        first.tell()
        first.await_saying("read")
    peer.client.shutdown(association)
    eventually(lambda: peer.of(hitless.Down))
    if not is_read_first:
        first.tell()
    first.await_saying("ended")
    eventually(lambda: aside.command("export", "--waiting") == "")
    first.crash()
    assert aside.payloads() == [FIRST]


@pytest.mark.parametrize("delay", [0, 0.6], ids=["at once", "later"])
def test_a_request_that_is_recorded_at_the_stop_is_not_recorded_again(start, peer, port, aside, ledger, delay):
    handler = f"signal.signal(signal.SIGTERM, lambda *_: (time.sleep({delay}), enter(request), os._exit(0)))"
    first, association = start(handler + SERVER % "say('read'); continue"), peer.connect(port)
    peer.send(association, FIRST)
    first.await_saying("read")
    first.stop()
    await_successor(start, peer, association)
    assert list(ledger.read_bytes()) == [1, 99]
    assert (first.returncode, aside.payloads()) == (0, [FIRST])


def test_a_deposed_twin_does_not_record_a_request_that_its_successor_has_had(start, peer, port, ledger):
    text = "say('read'); select.select([ours], [], []); enter(request); os._exit(0)"
    first, association = start(SERVER % text), peer.connect(port)
    peer.send(association, FIRST)
    first.await_saying("read")
    first.send_signal(signal.SIGSTOP)
    await_successor(start, peer, association)
    first.send_signal(signal.SIGCONT)
    assert first.wait(TIMEOUT_S) == 125
    assert list(ledger.read_bytes()) == [1, 99]


@pytest.mark.parametrize(
    "failure", ["os._exit(1)", f"threading.Timer(0.2, lambda: {DIE}).start(); continue"], ids=["exit", "later crash"]
)
def test_a_request_that_ends_three_programs_is_set_aside(start, run, peer, port, aside, failure):
    association = leave_backlog(run, peer, port, [FIRST])
    for _ in range(3):
        start(SERVER % failure).wait(TIMEOUT_S)
    await_successor(start, peer, association)
    assert aside.payloads("suspect") == [FIRST] and len(peer.got()) == 1
