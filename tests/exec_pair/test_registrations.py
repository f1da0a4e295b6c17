"""A successor of Debian's osmo-stp has the routes that its ASPs had registered."""

import struct
import time
from pathlib import Path

import hitless
import pytest
from lab import eventually

UP, DOWN, ACTIVE, INACTIVE, REGISTER, DATA = 0x0301, 0x0302, 0x0401, 0x0402, 0x0901, 0x0101
UNAVAILABLE, AVAILABLE = 0x0201, 0x0202
ANSWERS = {UP: 0x0304, DOWN: 0x0305, ACTIVE: 0x0403, INACTIVE: 0x0404, REGISTER: 0x0902}
CONFIGURATION = """
cs7 instance 0
 xua rkm routing-key-allocation dynamic-permitted
 listen m3ua %d
  accept-asp-connections dynamic-permitted
"""


def part(tag, *words):
    return struct.pack(f"!HH{len(words)}I", tag, 4 + 4 * len(words), *words)


class Asp:
    def __init__(self, peer, port):
        self.peer, self.link = peer, peer.connect(port)
        self.ask(UP)

    def send(self, kind, body):
        message = struct.pack("!BxHI", 1, kind, 8 + len(body)) + body
        self.peer.send(self.link, message, stream=int(kind == DATA), payload_protocol=3)

    def got(self, kind):
        return [each for each in self.peer.got(self.link) if each[2:4] == kind.to_bytes(2, "big")]

    def ask(self, kind, body=b""):
        before = len(self.got(ANSWERS[kind]))
        self.send(kind, body)
        return eventually(lambda: self.got(ANSWERS[kind])[before:])[0]

    def register(self, point_code):
        answer = self.ask(REGISTER, part(0x0207, 0x020A0008, 1, 0x020B0008, point_code))
        self.point_code, self.context = point_code, part(6, int.from_bytes(answer[-4:], "big"))
        return self

    def activate(self):
        self.ask(ACTIVE, self.context)
        return self

    def reach(self, other):
        before = len(other.got(DATA))
        self.send(DATA, self.context + part(0x0210, self.point_code, other.point_code, 5 << 24, 0))
        eventually(lambda: other.got(DATA)[before:] or self.peer.of(hitless.Down))
        assert self.peer.of(hitless.Down) == []


@pytest.fixture
def start(run, port, tmp_path):
    (tmp_path / "stp.cfg").write_text(CONFIGURATION % port)
    (script := tmp_path / "stp").write_text(f"#!/bin/sh\nexec osmo-stp -c {tmp_path}/stp.cfg\n")
    script.chmod(0o755)
    return lambda *options: run(script, *options)


def test_the_older_of_two_routes_stays_the_older_though_its_link_is_the_younger(start, peer, port):
    program, source = start(), Asp(peer, port).register(1).activate()
    standby, active = Asp(peer, port), Asp(peer, port).register(11).activate()
    program.stop()
    program = start()
    standby.register(11)
    source.reach(active)
    program.stop()
    start()
    source.reach(active)


def test_a_route_that_has_outlasted_its_asps_session_outlasts_a_restart(start, peer, port):
    program, source = start(), Asp(peer, port).register(1).activate()
    target = Asp(peer, port).register(11)
    target.ask(DOWN)
    target.ask(UP)
    source.reach(target.activate())
    program.stop()
    start()
    source.reach(target)


def test_an_stp_without_a_contract_has_only_what_it_could_not_route_in_doubt(start, peer, port, aside):
    program, source, target = start(), Asp(peer, port).register(1).activate(), Asp(peer, port).register(11).activate()
    for number in range(1000):
        source.send(DATA, source.context + part(0x0210, 1, 99 if number % 100 == 50 else 11, 5 << 24, number))
    eventually(lambda: len(target.got(DATA)) == 990)
    program.stop()
    start()
    source.reach(target)
    assert sorted(int.from_bytes(each[-4:], "big") for each in aside.in_doubt()) == list(range(50, 1000, 100))


def test_contexts_that_a_second_session_has_activated_one_by_one_outlast_a_restart(start, peer, port):
    def register(number):
        target.ask(REGISTER, part(0x0207, 0x020A0008, 1, 0x00060008, 100 + number, 0x020B0008, number))
        target.point_code, target.context = number, part(6, 100 + number)

    program, source, target = start(), Asp(peer, port).register(1).activate(), Asp(peer, port)
    for number in 11, 12:
        register(number)
    for kind in ACTIVE, DOWN, UP:
        target.ask(kind)
    for number in 11, 12:
        register(number)
        target.activate()
    source.reach(target)
    program.stop()
    start()
    source.reach(target)


def test_a_context_that_another_asp_has_left_keeps_its_route(start, peer, port):
    program, source = start(), Asp(peer, port).register(9).activate()
    leaver, stayer = Asp(peer, port), Asp(peer, port)
    for asp, point_code in (leaver, 1), (leaver, 2), (stayer, 1):
        asp.ask(REGISTER, part(0x0207, 0x020A0008, 1, 0x00060008, 100 + point_code, 0x020B0008, point_code))
    stayer.point_code = 1
    leaver.ask(ACTIVE, part(6, 101, 102))
    leaver.ask(INACTIVE, part(6, 101))
    stayer.ask(ACTIVE, part(6, 101))
    source.reach(stayer)
    program.stop()
    start()
    source.send(DATA, source.context + part(0x0210, 9, 1, 5 << 24, 0))
    source.reach(source)
    time.sleep(0.5)
    assert len(stayer.got(DATA)) == 2, "the route has gone"


def test_an_asp_learns_of_a_destination_that_was_lost_while_no_program_ran(start, peer, port):
    program, source, target = start(), Asp(peer, port).register(1).activate(), Asp(peer, port).register(11).activate()
    source.reach(target)
    told = source.got(AVAILABLE)
    program.stop()
    peer.client.abort(target.link)
    start()
    assert eventually(lambda: source.got(UNAVAILABLE))[0].count(part(0x12, 11)) == 1
    assert source.got(AVAILABLE) == told


def test_the_packaged_unit_loses_nothing_that_is_queued_for_a_pending_as_at_a_restart(start, peer, port):
    unit = (Path(__file__).parents[2] / "packaging/osmo-stp.conf").read_text()
    options = unit.split("/hitless-exec ")[-1].split(" -- ")[0].split()
    program, source = start(*options), Asp(peer, port).register(1).activate()
    target = Asp(peer, port).register(11).activate()
    target.ask(INACTIVE, target.context)
    source.send(DATA, source.context + part(0x0210, source.point_code, target.point_code, 5 << 24, 0))
    source.send(0x0303, b"")  # A heartbeat's answer shows that the STP has got that far.
    eventually(lambda: source.got(0x0306))
    program.terminate()
    eventually(lambda: "Serving on" in program.log() or program.poll() is not None)
    start(*options)
    target.activate()
    eventually(lambda: target.got(DATA))


def test_data_that_was_dropped_is_not_delivered_behind_later_data_by_a_successor(start, peer, port, aside):
    def send(serial):
        source.send(DATA, source.context + part(0x0210, source.point_code, 11, 5 << 24, serial))

    def serials(messages):
        return [each.partition(bytes([0, 0, 0, 11, 5, 0, 0, 0]))[2][3] for each in messages]

    program, source = start("--finished-by", "answer"), Asp(peer, port).register(1).activate()
    send(0)
    source.send(0x0303, b"")  # A heartbeat's answer shows that the STP has got that far.
    eventually(lambda: source.got(0x0306))
    target = Asp(peer, port).register(11).activate()
    send(1)
    eventually(lambda: target.got(DATA))
    program.crash()
    start("--finished-by", "answer")
    send(2)
    eventually(lambda: 2 in serials(target.got(DATA)))
    assert (serials(target.got(DATA)), serials(aside.payloads())) == ([1, 2], [0])
