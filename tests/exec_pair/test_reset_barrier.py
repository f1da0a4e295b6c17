"""A Reset is a barrier for the whole radio node, and nothing is dropped that it does not end."""

import dataclasses
import json
import subprocess

import hitless
import pytest
from aside import Aside
from lab import BY_CALL, PEER, Peer, eventually
from test_resets import NGAP, Node, Run, has_shut_down, pdu, reads_through

PROBE, LATE_PROBE = pdu(0, 0), bytes.fromhex("0000000e000001000840070003e000000000")
SETUP, JOINING = pdu(0, 21, (27, b"node")), pdu(0, 35, (27, b"node"))
CORE = """
ours = listening(kind=socket.SOCK_SEQPACKET)
while True:
    message, node = ours.recvfrom(100)
    say("read", message.hex())
    if message[1] in (21, 35): ours.sendto(bytes([32, message[1], 0, 3, 0, 0, 0]), node)
"""


@pytest.mark.parametrize("answer", [pdu(1, 0), pdu(2, 0)], ids=["acknowledgement", "failure"])
def test_a_node_that_ignores_the_reset_is_served_and_has_its_old_ues_released(
    run: Run, peer: Peer, port: int, answer: bytes
) -> None:
    node = Node(run, peer, port, NGAP)
    node.first.stop()
    second = run(NGAP.core)
    node.send(NGAP.opening(3))
    assert peer.await_messages(3)[1:] == [NGAP.reset, LATE_PROBE]
    node.send(answer, NGAP.about(1), NGAP.opening(2), NGAP.about(2))
    assert reads_through(second, NGAP.about(2)) == [pdu(0, 21), NGAP.opening(2), NGAP.about(2)]
    assert peer.await_messages(4)[3] == bytes.fromhex("002900100000020072000400010001000f40018a")


def test_a_node_that_sends_on_without_reading_the_reset_is_not_served(run: Run, peer: Peer, port: int) -> None:
    node = Node(run, peer, port, NGAP)
    node.first.stop()
    second = run(NGAP.core)
    peer.await_last(NGAP.reset)
    peer.await_messages(3)
    node.send(NGAP.opening(1))
    assert has_shut_down(peer) and NGAP.opening(1).hex() not in second.said("read")


def test_an_association_that_ends_with_the_reset_open_ends_its_nodes_other(run: Run, peer: Peer, port: int) -> None:
    first, one, other = run(CORE, "--replay", "ngap"), peer.connect(port), peer.connect(port)
    for count, (link, message) in enumerate([(one, SETUP), (other, JOINING)], 1):
        peer.send(link, message)
        peer.await_messages(count)
    first.stop()
    run(CORE, "--replay", "ngap")
    peer.await_messages(4)
    for link in one, other:
        peer.send(link, pdu(1, 0))
    eventually(lambda: NGAP.reset in peer.got(other))
    peer.client.abort(other)
    eventually(lambda: peer.of(hitless.Down, one) or NGAP.reset in peer.got(one))
    assert NGAP.reset not in peer.got(one)


def test_a_node_with_two_associations_is_reset_as_one(run: Run, peer: Peer, port: int) -> None:
    first, one, other = run(CORE, "--replay", "ngap"), peer.connect(port), peer.connect(port)
    for count, (link, message) in enumerate([(one, SETUP), (other, JOINING)], 1):
        peer.send(link, message)
        peer.await_messages(count)
    first.stop()
    second = run(CORE, "--replay", "ngap")

    def answer(count: int, *expected: tuple[int, bytes]) -> None:
        peer.await_messages(count)
        assert {(each.association, each.payload) for each in peer.of(hitless.Message)[-len(expected) :]} == {*expected}
        for link, request in expected:
            peer.send(link, NGAP.opening(count))
            peer.send(link, pdu(1, request[1]))

    answer(4, (one, PROBE), (other, PROBE))
    answer(5, (other, NGAP.reset))
    answer(6, (one, NGAP.reset))
    answer(7, (other, PROBE))
    for ue, link in (1, one), (2, other):
        peer.send(link, NGAP.opening(ue))
        reads = reads_through(second, NGAP.opening(ue))
    assert [each for each in reads if each[1] != NGAP.initial] == [SETUP, JOINING]
    assert [each for each in reads if each[1] == NGAP.initial] == [NGAP.opening(1), NGAP.opening(2)]


def test_an_association_joins_its_node_only_behind_the_reset(run: Run, peer: Peer, port: int) -> None:
    first, one = run(CORE, "--replay", "ngap"), peer.connect(port)
    peer.send(one, SETUP)
    peer.await_messages(1)
    first.stop()
    peer.send(peer.connect(port), JOINING)
    second = run(CORE, "--replay", "ngap")
    assert peer.await_messages(2)[1] == NGAP.reset
    peer.send(one, pdu(0, 48))
    assert reads_through(second, pdu(0, 48)) == [SETUP, pdu(0, 48)]
    peer.send(one, NGAP.acknowledgement)
    assert peer.await_messages(3)[2] == pdu(1, 35)


def test_a_message_about_a_ue_that_is_fed_back_after_a_reset_stays_listed(
    run: Run, peer: Peer, port: int, aside: Aside
) -> None:
    node = Node(run, peer, port, dataclasses.replace(NGAP, identifier=0), "--replay", "ngap")  # `feed` cannot tell.
    node.first.stop()
    second = run(NGAP.core, "--retain-for", "0", "--replay", "ngap")
    peer.await_messages(2)
    node.send(NGAP.opening(1), NGAP.acknowledgement, NGAP.opening(2))
    reads_through(second, NGAP.opening(2))
    aside.await_payloads(1)
    aside.command("feed", "--all")
    eventually(lambda: "is not fed back" in second.log())
    assert aside.await_payloads(1) == [NGAP.opening(1)] and NGAP.opening(1).hex() not in second.said("read")


@pytest.mark.parametrize("reason", ["unsent", "unread"])
def test_a_message_about_a_ue_is_not_fed_to_a_later_association(
    run: Run, peer: Peer, port: int, aside: Aside, reason: str
) -> None:
    first, link, of_no_ue = run(NGAP.core), peer.connect(port, 20000), pdu(0, 24)
    peer.send(link, SETUP, payload_protocol=NGAP.identifier)
    peer.await_messages(1)
    item = dict(reason=reason, peer_address=PEER, peer_port=20000, local_port=port, payload_protocol=NGAP.identifier)
    item |= dict(time=0, stream=0, unordered=False)
    lines = [json.dumps(item | dict(name=each.hex(), payload=each.hex())) for each in (NGAP.about(1), of_no_ue)]
    aside.command("import", input="\n".join(lines))
    with pytest.raises(subprocess.CalledProcessError):
        aside.command("feed", "--all")
    delivered = peer.await_last(of_no_ue) if reason == "unsent" else reads_through(first, of_no_ue)
    assert delivered[1:] == [of_no_ue] and aside.payloads() == [NGAP.about(1)]


def test_a_void_message_is_in_doubt_while_the_successor_runs_and_until_it_is_dropped(
    run: Run, peer: Peer, port: int, aside: Aside
) -> None:
    node = Node(run, peer, port, NGAP)
    node.first.stop()
    second = run(NGAP.core, "--retain-for", "1", "--retain-bytes", "0")
    peer.await_messages(2)
    node.send(NGAP.opening(1), NGAP.acknowledgement, NGAP.opening(2))
    reads_through(second, NGAP.opening(2))
    eventually(lambda: NGAP.opening(1) in aside.retained() and NGAP.opening(2) not in aside.retained())
    assert aside.in_doubt() == [NGAP.opening(1)]
    aside.command("drop", "--retained")
    assert aside.in_doubt() == [] and second.poll() is None


def test_a_predecessors_overload_is_ended_once_and_behind_the_reset(run: Run, peer: Peer, port: int) -> None:
    start, stop = pdu(0, 22), pdu(0, 23)
    first, link = run(f"{CORE}    ours.sendto({start}, node)", "--replay", "ngap"), peer.connect(port)
    peer.send(link, SETUP)
    peer.await_last(start)
    first.stop()
    second = run(CORE, "--replay", "ngap")
    assert peer.await_messages(4)[2:] == [NGAP.reset, stop]
    peer.send(link, NGAP.acknowledgement)
    second.stop()
    run(CORE, "--replay", "ngap")
    peer.await_messages(5)
    peer.send(link, NGAP.acknowledgement)
    peer.send(link, JOINING)
    peer.await_last(pdu(1, 35))
    assert peer.got()[4:] == [NGAP.reset, pdu(1, 35)]


def test_a_reset_of_the_peer_needs_a_receipt(run: Run, peer: Peer, port: int, aside: Aside) -> None:
    node = Node(run, peer, port, NGAP, *BY_CALL)
    node.send(NGAP.reset)
    reads_through(node.first, NGAP.reset)
    node.first.crash()
    assert aside.in_doubt() == [NGAP.reset]


def test_a_successor_that_keeps_sends_the_reset_that_its_predecessor_has_counted_on(
    run: Run, peer: Peer, port: int
) -> None:
    node = Node(run, peer, port, NGAP)
    node.send(NGAP.opening(1))
    reads_through(node.first, NGAP.opening(1))
    node.first.crash()
    second = run(NGAP.core, "--on-succession", "keep")
    assert peer.await_messages(2)[1] == NGAP.reset
    node.send(NGAP.acknowledgement, NGAP.opening(2))
    reads_through(second, NGAP.opening(2))
    second.stop()
    node.send(NGAP.about(2))
    assert reads_through(run(NGAP.core, "--on-succession", "keep"), NGAP.about(2)) and len(peer.got()) == 2
