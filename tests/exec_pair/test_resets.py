"""A peer learns that a program has lost its state."""

import struct
import time
from collections.abc import Callable
from dataclasses import dataclass

import hitless
import pytest
from aside import Aside
from lab import BY_CALL, Peer, Program, eventually
from test_reads import ASP_UP, ASP_UP_ACK
from test_replays import diameter

Run = Callable[..., Program]


def pdu(choice: int, procedure: int, *elements: tuple[int, bytes]) -> bytes:
    body = b"".join(struct.pack("!HBB", identifier, 0, len(value)) + value for identifier, value in elements)
    return bytes([choice << 5, procedure, 0, 3 + len(body), 0, 0, len(elements)]) + body


@dataclass
class Ran:
    identifier: int
    setup: int
    initial: int
    uplink: int
    cores_id: int
    nodes_id: int
    reset: bytes

    def opening(self, ue: int) -> bytes:
        return pdu(0, self.initial, (self.nodes_id, bytes([0, ue])))

    def about(self, ue: int) -> bytes:
        return pdu(0, self.uplink, (self.cores_id, bytes([0, 1])), (self.nodes_id, bytes([0, ue])))

    @property
    def acknowledgement(self) -> bytes:
        return pdu(1, self.reset[1])

    @property
    def core(self) -> str:
        """It says what it reads."""
        return f"""
ours = listening().accept()[0]
while message := ours.recv(100):
    say("read", message.hex())
    if message[1] == {self.setup}: ours.send({pdu(1, self.setup)})
"""


NGAP = Ran(60, 21, 15, 46, 10, 85, bytes.fromhex("0014000d000002000f40018a0058000100"))
S1AP = Ran(18, 17, 12, 13, 0, 8, bytes.fromhex("000e000d0000020002400144005c000100"))
BOTH = pytest.mark.parametrize("ran", [NGAP, S1AP], ids=["ngap", "s1ap"])


class Node:
    """A radio node that is set up with a first program."""

    def __init__(self, run: Run, peer: Peer, port: int, ran: Ran, *options: str) -> None:
        self.peer, self.ran = peer, ran
        self.first, self.link = run(ran.core, *options), peer.connect(port)
        self.send(pdu(0, ran.setup))
        peer.await_messages(1)

    def send(self, *messages: bytes) -> None:
        for each in messages:
            self.peer.send(
                self.link,
                each,
                stream=int(each[1] in (self.ran.initial, self.ran.uplink)),
                payload_protocol=self.ran.identifier,
            )


def reads_through(program: Program, last: bytes) -> list[bytes]:
    eventually(lambda: last.hex() in program.said("read"))
    return [bytes.fromhex(each) for each in program.said("read")]


def has_shut_down(peer: Peer) -> bool:
    return [each.reason for each in eventually(lambda: peer.of(hitless.Down))] == [hitless.CloseReason.SHUTDOWN]


@BOTH
@pytest.mark.parametrize("end", [Program.stop, Program.crash, Program.kill], ids=["stop", "crash", "kill"])
def test_a_successor_reads_nothing_about_a_ue_from_before_its_reset(
    run: Run, peer: Peer, port: int, aside: Aside, ran: Ran, end: Callable[[Program], None]
) -> None:
    node, of_no_ue = Node(run, peer, port, ran), pdu(0, 48)
    end(node.first)
    node.first.wait()
    node.send(ran.about(1), ran.opening(2))
    second = run(ran.core)
    assert peer.await_messages(2)[1] == ran.reset
    node.send(ran.about(3), of_no_ue, ran.opening(4), ran.acknowledgement, ran.opening(5), ran.about(5))
    assert reads_through(second, ran.about(5)) == [pdu(0, ran.setup), of_no_ue, ran.opening(5), ran.about(5)]
    reset = peer.of(hitless.Message)[-1]
    assert (reset.payload, reset.stream, reset.payload_protocol) == (ran.reset, 0, ran.identifier)
    second.stop()
    assert "messages_voided=4" in second.log()
    assert not peer.of(hitless.Down) and aside.payloads() == []
    assert {ran.about(1), ran.opening(2), ran.about(3), ran.opening(4)} <= {*aside.in_doubt()}


@pytest.mark.parametrize("contract", [(), BY_CALL], ids=["none", "call"])
def test_a_read_that_is_about_no_ue_is_in_doubt_and_a_void_one_is_retained(
    run: Run, peer: Peer, port: int, aside: Aside, contract: tuple[str, ...]
) -> None:
    node, warning = Node(run, peer, port, NGAP, *contract), pdu(0, 51, (95, b"flood"))
    node.send(NGAP.about(1))
    reads_through(node.first, NGAP.about(1))
    node.send(warning)
    reads_through(node.first, warning)
    node.first.crash()
    assert aside.in_doubt() == [warning]
    assert NGAP.about(1) in aside.retained()


def test_a_succession_during_a_reset_waits_for_its_own_acknowledgement(run: Run, peer: Peer, port: int) -> None:
    node = Node(run, peer, port, NGAP)
    node.first.stop()
    second = run(NGAP.core)
    peer.await_messages(2)
    second.crash()
    third = run(NGAP.core)
    assert peer.await_messages(3)[1:] == [NGAP.reset] * 2
    node.send(NGAP.acknowledgement, NGAP.opening(1), NGAP.acknowledgement, NGAP.opening(2))
    assert reads_through(third, NGAP.opening(2)) == [pdu(0, 21), NGAP.opening(2)]
    third.stop()
    fourth = run(NGAP.core)
    peer.await_messages(4)
    node.send(NGAP.opening(3), NGAP.acknowledgement, NGAP.opening(4))
    assert reads_through(fourth, NGAP.opening(4)) == [pdu(0, 21), NGAP.opening(4)]


def test_what_only_bears_the_payload_protocol_is_neither_closed_nor_void(run: Run, peer: Peer, port: int) -> None:
    first, link = run(NGAP.core), peer.connect(port)
    peer.send(link, b"first", payload_protocol=60)
    first.await_saying("read")
    first.stop()
    peer.send(link, b"second", payload_protocol=60)
    assert reads_through(run(NGAP.core), b"second") == [b"second"]
    assert "reads_in_doubt=1" in first.log() and not peer.of(hitless.Down)


def test_the_messages_of_an_association_that_has_ended_are_void_too(run: Run, peer: Peer, port: int) -> None:
    node = Node(run, peer, port, NGAP)
    node.first.stop()
    node.send(NGAP.about(1), pdu(0, 48))
    peer.client.shutdown(node.link)
    assert has_shut_down(peer)
    assert reads_through(run(NGAP.core), pdu(0, 48)) == [pdu(0, 21), pdu(0, 48)]


@BOTH
def test_a_program_that_keeps_its_state_is_replayed_the_setup_and_no_reset_is_sent(
    run: Run, peer: Peer, port: int, ran: Ran
) -> None:
    node = Node(run, peer, port, ran)
    node.first.stop()
    node.send(ran.about(1))
    second = run(ran.core, "--on-succession", "keep")
    assert reads_through(second, ran.about(1)) == [pdu(0, ran.setup), ran.about(1)]
    second.stop()
    assert len(peer.got()) == 1 and not peer.of(hitless.Down)


def test_close_shuts_down_what_could_be_replayed(run: Run, peer: Peer, port: int) -> None:
    Node(run, peer, port, NGAP).first.stop()
    second = run(NGAP.core, "--on-succession", "close")
    assert has_shut_down(peer)
    peer.send(peer.connect(port), pdu(0, 21, (27, b"anew")), payload_protocol=60)
    assert len(reads_through(second, pdu(0, 21, (27, b"anew")))) == 1


@pytest.mark.parametrize("element, is_kept", [(96, False), (86, True)], ids=["guami", "capacity"])
def test_a_node_is_not_left_with_the_identity_of_an_earlier_configuration(
    run: Run, peer: Peer, port: int, element: int, is_kept: bool
) -> None:
    def core(value: bytes) -> str:
        return NGAP.core.replace(str(pdu(1, 21)), str(pdu(1, 21, (80, b"slices"), (element, value))))

    first, link = run(core(b"old")), peer.connect(port)
    peer.send(link, pdu(0, 21), payload_protocol=60)
    first.await_saying("read")
    first.stop()
    second = run(core(b"new"))
    if is_kept:
        peer.send(link, pdu(0, 48), payload_protocol=60)
        assert reads_through(second, pdu(0, 48)) and not peer.of(hitless.Down)
    else:
        assert has_shut_down(peer)


@pytest.mark.parametrize("acknowledges", [True, False])
def test_a_radio_nodes_successor_is_set_up_only_behind_its_reset(
    run: Run, peer: Peer, port: int, acknowledges: bool
) -> None:
    text = f"""
ours = sctp(); ours.connect(PEER); ours.send({pdu(0, 21)})
while message := ours.recv(100): say("read", message.hex())
"""
    peer.listen(port)
    first, link = run(text, "--replay", "ngap"), peer.accept()
    peer.await_messages(1)
    peer.send(link, pdu(1, 21))
    first.await_saying("read")
    first.crash()
    second = run(text, "--replay", "ngap")
    assert peer.await_messages(2)[1] == NGAP.reset
    peer.send(link, NGAP.about(1))
    time.sleep(0.3)
    assert second.said("read") == []
    if acknowledges:
        for each in NGAP.acknowledgement, NGAP.about(2):
            peer.send(link, each)
        assert reads_through(second, NGAP.about(2)) == [pdu(1, 21), NGAP.about(2)]
    else:
        assert has_shut_down(peer)
    assert len(peer.got()) == 2


@pytest.mark.parametrize("protocol", [4, 5, 62], ids=["sua", "m2pa", "f1ap"])
def test_an_opening_that_cannot_be_replayed_is_begun_again(run: Run, peer: Peer, port: int, protocol: int) -> None:
    text = f"ours = listening().accept()[0]; say('read', ours.recv(100).hex()); ours.send({ASP_UP_ACK}); ours.recv(100)"
    first, link = run(text), peer.connect(port)
    peer.send(link, ASP_UP, payload_protocol=protocol)
    peer.await_last(ASP_UP_ACK)
    first.stop()
    second = run(text)
    assert has_shut_down(peer)
    peer.send(peer.connect(port), ASP_UP, payload_protocol=protocol)
    assert second.await_saying("read") == [ASP_UP.hex()]


def test_a_successor_dials_such_a_link_anew_from_its_bound_port(run: Run, peer: Peer, port: int) -> None:
    text = "ours = sctp(); ours.bind(('', PORT + 1)); ours.connect(PEER); say('read', ours.recv(100)); ours.recv(100)"
    peer.listen(port)
    first = run(text)
    peer.send(peer.accept(), b"old", payload_protocol=5)
    first.await_saying("read")
    first.crash()
    second = run(text)
    peer.send(eventually(lambda: peer.of(hitless.Up)[1:])[0].association, b"new", payload_protocol=5)
    assert second.await_saying("read") == ["b'new'"] and has_shut_down(peer)


@pytest.mark.parametrize("protocol, message", [(18, S1AP.about(1)), (4, b"data")], ids=["s1ap", "sua"])
def test_an_association_whose_opening_is_not_on_record_is_shut_down_at_its_next_message(
    run: Run, peer: Peer, port: int, protocol: int, message: bytes
) -> None:
    """So it is after an upgrade from version 2.0.1."""
    node = Node(run, peer, port, S1AP, "--replay", "none")
    node.first.stop()
    second = run(S1AP.core)
    second.await_turn()
    peer.send(node.link, message, payload_protocol=protocol)
    assert has_shut_down(peer)
    assert second.said("read") == []


@pytest.mark.parametrize(
    "application, options, state",
    [(3, [], 2), (3, ["--on-succession", "keep"], 1), (0xFFFFFFFF, [], 1)],
    ids=["server", "kept", "relay"],
)
def test_a_diameter_peer_is_shown_the_new_state_of_a_program_that_had_sessions(
    run: Run, peer: Peer, port: int, application: int, options: list[str], state: int
) -> None:
    text = f"""
import struct
link = listening().accept()[0]
while got := link.recv(200):
    avps = struct.pack("!9I", 268, 12, 2001, 258, 12, {application}, 278, 12, %d)
    link.send(struct.pack("!IB", 1 << 24 | 20 + len(avps), 0) + got[5:20] + avps)
"""
    first, link = run(text % 1), peer.connect(port)
    peer.send(link, diameter(0x80, 257, bytes(8)))
    peer.await_messages(1)
    first.stop()
    run(text % 2, *options)
    peer.send(link, diameter(0x80, 280, bytes(8)))
    assert peer.await_messages(2)[1][-1] == state
