"""Radio nodes that use their identifiers again at once, before an AMF that does so too and keeps ending."""

import random
import time

import hitless
from aside import Aside
from lab import Lab, Peer
from test_resets import NGAP, Run, pdu
from test_under_load import strike

LINKS, UES, DOWNLINK, SUBSCRIBER = 8, 50, 4, 38

# It answers with the subscriber that it has for the identifier. Those begin at zero in each run.
AMF = f"""
ours, subscribers = listening(kind=socket.SOCK_SEQPACKET), []
while True:
    message, node = ours.recvfrom(100)
    if message[1] == {NGAP.setup}:
        ours.sendto({pdu(1, NGAP.setup)}, node)
        continue
    if message[1] == {NGAP.initial}:
        subscribers.append(message[-4:])
        number = len(subscribers) - 1
    else:
        number = int.from_bytes(message[-12:-8], "big")
    subscriber = subscribers[number] if number < len(subscribers) else b"none"
    ours.sendto(bytes([0, {DOWNLINK}]) + message[12:13] + number.to_bytes(4, "big") + subscriber, node)
"""


class Nodes:
    """Each UE asks again as soon as it is answered."""

    def __init__(self, peer: Peer, port: int) -> None:
        self.peer, self.count, self.resets = peer, 0, 0
        self.subscribers: dict[tuple[int, int], bytes] = {}
        self.served: set[tuple[int, int]] = set()
        for link in [peer.connect(port) for _ in range(LINKS)]:
            peer.send(link, pdu(0, NGAP.setup), payload_protocol=60)

    def ask(self, link: int, ue: int, procedure: int, *more: tuple[int, bytes]) -> None:
        message = pdu(0, procedure, (NGAP.nodes_id, bytes([0, ue])), *more, (SUBSCRIBER, self.subscribers[link, ue]))
        self.peer.send(link, message, stream=1 + ue % 3, payload_protocol=60)

    def on_message(self, link: int, payload: bytes) -> None:
        if payload[1] == DOWNLINK:
            assert payload[-4:] == self.subscribers[link, payload[2]], "it is another subscriber's"
            self.served.add((link, payload[2]))
            self.ask(link, payload[2], NGAP.uplink, (NGAP.cores_id, payload[3:7]))
            return
        if payload == NGAP.reset:
            self.resets += 1
            self.peer.send(link, NGAP.acknowledgement, payload_protocol=60)
        for ue in range(UES):
            self.count += 1
            self.subscribers[link, ue] = self.count.to_bytes(4, "big")
            self.served.discard((link, ue))
            self.ask(link, ue, NGAP.initial)

    def run(self, seconds: float) -> None:
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            for event in self.peer.client.receive(0.002):
                assert not isinstance(event, hitless.Down)
                if isinstance(event, hitless.Message):
                    self.on_message(event.association, event.payload)

    def await_service(self, resets: int) -> None:
        deadline = time.monotonic() + 10
        while self.resets < resets or len(self.served) < LINKS * UES:
            assert time.monotonic() < deadline, "some subscribers are not served"
            self.run(0.05)


def test_no_answer_is_for_another_subscriber_and_all_are_served_again(
    run: Run, peer: Peer, port: int, lab: Lab, aside: Aside
) -> None:
    program, nodes, draw = run(AMF, "--replay", "ngap"), Nodes(peer, port), random.Random(1)
    nodes.await_service(0)
    for fault in ["stop", "crash", "kill", "takeover", "crash", "kill"] * 3:
        nodes.run(draw.random() / 5)
        before = nodes.resets
        if fault == "takeover":
            strike(lab, fault, program)
            nodes.served.clear()
            nodes.await_service(before)
            assert nodes.resets == before
            continue
        getattr(program, fault)()
        program = run(AMF, "--replay", "ngap")
        if draw.random() < 0.5:  # Its Resets are sent, and not yet acknowledged.
            program.await_turn()
            time.sleep(0.2)
            program.crash()
            program = run(AMF, "--replay", "ngap")
        program.await_turn()
        nodes.run(0.5)
        nodes.await_service(before + LINKS)
    assert aside.payloads() == []
