"""A step is no larger than the gateway's reserve, however small the send buffer."""

import time

import hitless
import lab as the_lab
import pytest
from lab import BY_ECHO, eventually

ADDRESS = "192.0.2.32"
PARTS = """
ours = listening().accept()[0]
while message := ours.recv(100):
    for _ in range(%d): ours.send(bytes(1000))
    ours.send(message)
"""


@pytest.fixture
def gateway(lab, monkeypatch):
    monkeypatch.setattr(the_lab, "SERVICE", [ADDRESS])
    monkeypatch.setattr(the_lab, "_SINGLE", the_lab._SINGLE + "group.default.send_buffer = 65536\n")
    lab.add_single("t", ADDRESS, "203.0.113.32")
    return ["--pair", "peer", "-g", lab.endpoint("t")]


def test_a_death_does_not_abort_a_peer_that_has_stopped_reading(run, peer, port):
    first, association = run(PARTS % 200, *BY_ECHO), peer.connect(port)
    for number in range(20):
        peer.send(association, b"request %d" % number)
        time.sleep(0.1)  # Each is a step of its own, until all buffers are full.
    first.crash()
    run(PARTS % 0, *BY_ECHO).await_turn()
    eventually(lambda: b"request 19" in peer.got() or peer.of(hitless.Down))
    assert peer.of(hitless.Down) == []
