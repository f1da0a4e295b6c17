"""A peer that restarts does not cut a replay short."""

import time

import pytest
from lab import eventually

ADDRESS = "192.0.2.21"
UP, UP_ACK, ACTIVE, ACTIVE_ACK, DATA = (
    bytes([1, 0, *kind, 0, 0, 0, 8]) for kind in [(3, 1), (3, 4), (4, 1), (4, 3), (1, 1)]
)
# It answers its first message only when it is told to.
SERVER = f"""
ours = listening(kind=socket.%s)
if ours.type == socket.SOCK_STREAM: door, ours = ours, ours.accept()[0]
for number in range(100):
    message, address = ours.recvfrom(100)
    say("read", message.hex())
    if number == 0: sys.stdin.readline()
    if answer := {{{UP}: {UP_ACK}, {ACTIVE}: {ACTIVE_ACK}}}.get(message):
        ours.sendto(answer, address)
"""


@pytest.fixture
def gateway(lab):
    return ["--pair", "peer", "-g", lab.endpoint("p")]


@pytest.mark.parametrize("restarts", [1, 2])
@pytest.mark.parametrize("unread", [[DATA], []], ids=["data", "none"])
@pytest.mark.parametrize("kind", ["SOCK_SEQPACKET", "SOCK_STREAM"])
def test_a_replay_is_finished_and_kept_from_a_peer_that_restarts_during_it(run, listing, kind, unread, restarts):
    start = lambda: run(SERVER % kind, "--replay", "m3ua", "--claim-within", 100)
    first = start()
    first.tell()
    peer = listing(ADDRESS).connect()
    for message in UP, ACTIVE:
        peer.send(message)
    eventually(lambda: peer.got == [UP_ACK, ACTIVE_ACK])
    first.stop()
    for message in unread:
        peer.send(message)
    second = start()
    second.await_saying("read")
    for _ in range(restarts):
        peer.abort(silently=True)
        peer = listing(ADDRESS).connect()
    peer.send(ACTIVE)
    time.sleep(0.1)  # for the sidecar to hear of it
    second.tell()
    assert second.await_saying("read", 3 + len(unread)) == [each.hex() for each in (UP, ACTIVE, *unread, ACTIVE)]
    assert eventually(lambda: peer.got) == [ACTIVE_ACK]


def test_a_listening_socket_does_not_turn_writable_at_a_restart(run):
    text = """
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
door = listening(); say("ready"); signal.sigwait([signal.SIGTERM])
say("writable", len(select.select([], [door], [], 0)[1]))
"""
    program = run(text, "--stop-within", 20)
    program.await_saying("ready")
    program.await_turn()
    program.stop()
    assert program.said("writable") == ["0"]
