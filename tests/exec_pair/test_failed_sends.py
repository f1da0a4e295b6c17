"""A send that was accepted reaches the peer, comes back to a program, or is set aside."""

import hitless
import pytest
from lab import TIMEOUT_S, eventually

SENT = [(b"%04d" % number).ljust(1000) for number in range(600)]
SENDER = """
ours = sctp()
ours.setsockopt(socket.IPPROTO_SCTP, 11, bytes([0, 0, 0, %d]))  # SCTP_EVENTS: failed sends
ours.connect(PEER)
for number in range(600): ours.send((b"%%04d" %% number).ljust(1000))
say("sent")
"""
READS_FAILURES = """
while (notice := ours.recv(2000)): say("failed", notice[48:52].decode())
"""


def send_to_a_peer_that_is_behind(run, peer, port, subscribes, then):
    peer.listen(port)
    program = run(SENDER % subscribes + then)
    association = eventually(lambda: peer.read_a_little() or peer.seen(hitless.Up))[0].association
    program.await_saying("sent")
    return program, association


def await_all_arrived_or_listed(peer, aside):
    eventually(lambda: {*peer.got(), *aside.payloads("unsent")} == {*SENT})
    assert aside.payloads("unsent")


def test_the_failed_sends_of_a_program_that_has_not_subscribed_are_set_aside(run, peer, port, aside):
    _, association = send_to_a_peer_that_is_behind(run, peer, port, False, "time.sleep(100)")
    peer.client.abort(association)
    await_all_arrived_or_listed(peer, aside)


def test_failed_sends_that_the_program_reads_are_not_set_aside(run, peer, port, aside):
    program, association = send_to_a_peer_that_is_behind(run, peer, port, True, READS_FAILURES)
    peer.client.abort(association)
    program.wait(TIMEOUT_S)
    assert "0599" in program.said("failed") and aside.payloads() == []


def test_failed_sends_that_are_unread_at_a_close_are_set_aside(run, peer, port, aside):
    closes = "select.select([ours], [], []); ours.close(); time.sleep(100)"
    _, association = send_to_a_peer_that_is_behind(run, peer, port, True, closes)
    peer.client.abort(association)
    await_all_arrived_or_listed(peer, aside)


@pytest.mark.parametrize("peer_aborts", [True, False], ids=["the peer aborts", "the successor aborts"])
def test_sends_that_fail_after_their_program_has_ended_are_set_aside(run, peer, port, aside, peer_aborts):
    program, association = send_to_a_peer_that_is_behind(run, peer, port, True, "os._exit(0)")
    assert program.wait(TIMEOUT_S) == 0
    peer_aborts and peer.client.abort(association)
    run("time.sleep(100)", "--claim-within", 0.1)
    aside.await_payloads(1)
    await_all_arrived_or_listed(peer, aside)
