"""A successor is given data only when it can route it."""

import struct

import hitless
import pytest
from lab import eventually
from test_reads import ASP_UP, ASP_UP_ACK

# It takes a while for each ASP Up, and says how many links were up when data came.
SLOW_RELAY = f"""
door, links, up = listening(), [], 0
while True:
    link = select.select([door] + links, [], [])[0][0]
    if link is door:
        links.append(door.accept()[0])
    elif link.recv(100) == {ASP_UP}:
        time.sleep(%f)
        up += 1
        link.send({ASP_UP_ACK})
    else:
        say("data", up)
"""
# As freeDiameter does, it routes nothing to a peer that it has accepted before it has heard from it again.
CAUTIOUS_RELAY = """
import struct
door, links, heard = listening(), [], set()
def message(flags, command, identifiers, body=b""):
    return struct.pack("!III", 1 << 24 | 20 + len(body), flags << 24 | command, 0) + identifiers + body
while True:
    link = select.select([door] + links, [], [])[0][0]
    if link is door:
        links.append(door.accept()[0])
        continue
    got = link.recv(200)
    if got[5:8] == (257).to_bytes(3, "big"):
        link.send(message(0, 257, got[12:20], struct.pack("!III", 268, 12, 2001)))
        link.send(message(0x80, 280, b"watchdog"))
    elif got[5:8] == (280).to_bytes(3, "big"):
        heard.add(link)
        say("watchdog", got[12:].hex())
    else:
        say("request", len(heard))
"""


def test_data_waits_for_replays_that_together_take_longer_than_any_one_may(run, peer, port):
    first = run(SLOW_RELAY % 0, "--replay", "m3ua")
    associations = [peer.connect(port) for _ in range(25)]
    for each in associations:
        peer.send(each, ASP_UP)
    peer.await_messages(25)
    first.stop()
    peer.send(associations[0], b"data")
    second = run(SLOW_RELAY % 0.1, "--replay", "m3ua", "--claim-within", 2)
    assert second.await_saying("data") == ["25"]
    assert "Aborting" not in second.log()


def diameter(flags, command, identifiers, body=b""):
    return struct.pack("!III", 1 << 24 | 20 + len(body), flags << 24 | command, 0) + identifiers + body


def test_an_open_disconnect_does_not_overtake_the_requests_that_are_given_again(run, peer, port):
    text = """
ours = listening().accept()[0]
while message := ours.recv(100):
    if message[6:8] == bytes([1, 1]): ours.send(%r)
    else: say("read", message[19])
""" % diameter(
        0, 257, bytes(8), struct.pack("!III", 268, 12, 2001)
    )
    first, link = run(text), peer.connect(port)
    peer.send(link, diameter(0x80, 257, bytes(8)))
    peer.await_messages(1)
    for number, command in enumerate([272, 272, 282]):
        peer.send(link, diameter(0x80, command, struct.pack("!II", number, number)))
    first.await_saying("read", 3)
    first.crash()
    assert run(text).await_saying("read", 3) == ["0", "1", "2"]


@pytest.mark.parametrize("options", [(), ("--on-succession", "keep")], ids=["reset", "keep"])
def test_a_successor_is_not_given_the_answer_to_its_predecessors_request(run, peer, port, aside, options):
    def request(end_to_end):
        return diameter(0x80, 272, struct.pack("!II", 2, end_to_end))

    def client(end_to_end):
        return f"""
ours = sctp(); ours.connect(PEER); ours.send({diameter(0x80, 257, bytes(8))}); ours.recv(100)
ours.send({request(end_to_end)})
while message := ours.recv(100): say("read", message[19])
"""

    peer.listen(port)
    first, link = run(client(10)), peer.accept()
    peer.await_messages(1)
    peer.send(link, diameter(0, 257, bytes(8), struct.pack("!III", 268, 12, 2001)))
    peer.await_last(request(10))
    first.stop()
    second = run(client(20), *options)
    peer.await_last(request(20))
    answers = [diameter(0, 272, request(each)[12:]) for each in (10, 20)]
    for answer in answers:
        peer.send(link, answer)
    assert second.await_saying("read") == ["20"]
    second.stop()
    assert answers[0] in aside.in_doubt()


def test_a_diameter_relay_has_its_first_watchdogs_answered_before_it_is_given_a_request(run, peer, port):
    origin = struct.pack("!II4s", 264, 0x40 << 24 | 11, b"one") + struct.pack("!II4s", 296, 0x40 << 24 | 12, b"here")
    success = struct.pack("!III", 268, 0x40 << 24 | 12, 2001)
    first = run(CAUTIOUS_RELAY, "--replay", "diameter")
    associations = [peer.connect(port) for _ in range(2)]
    for each in associations:
        peer.send(each, diameter(0x80, 257, bytes(8), origin))
        eventually(lambda: len(peer.got(each)) == 2)
        peer.send(each, diameter(0, 280, b"watchdog", success + origin))
    answers = first.await_saying("watchdog", 2)
    first.stop()
    peer.send(associations[0], diameter(0xC0, 271, bytes(8)))
    second = run(CAUTIOUS_RELAY, "--replay", "diameter")
    assert second.await_saying("request") == ["2"]
    assert second.said("watchdog") == answers
    assert len(peer.got()) == 4


# It accepts one link, and answers all there with its Origin-State-Id.
NEIGHBOUR = """
import struct
door = listening()
%s
while got := link.recv(200):
    avps = struct.pack("!6I", 268, 12, 2001, 278, 12, %d)
    link.send(struct.pack("!IB", 1 << 24 | 20 + len(avps), 0) + got[5:20] + avps)
"""


DIAL = "def dial(): say('dialled', errno.errorcode.get(sctp().connect_ex(PEER), 'well'))\n"
ACCEPT = "link = door.accept()[0]"


@pytest.mark.parametrize(
    "start, outcome",
    [
        pytest.param(f"{ACCEPT}; dial()", "ECONNREFUSED", id="as-in-an-election"),
        pytest.param(f"dial(); {ACCEPT}", "well", id="before-it-accepts"),
    ],
)
def test_a_diameter_successor_cannot_dial_a_host_whose_replayed_request_it_holds(run, peer, port, start, outcome):
    peer.listen(port)
    first, association = run(NEIGHBOUR % (ACCEPT, 1)), peer.connect(port)
    peer.send(association, diameter(0x80, 257, bytes(8)))
    peer.await_messages(1)
    first.stop()
    assert run(NEIGHBOUR % (DIAL + start, 1)).await_saying("dialled") == [outcome]
    peer.send(association, diameter(0x80, 280, bytes(8)))
    peer.await_messages(2)
    assert len(peer.of(hitless.Up)) == (2 if outcome == "well" else 1)


def test_a_diameter_successors_messages_keep_the_state_that_the_link_was_opened_with(run, peer, port):
    program, association = run(NEIGHBOUR % (ACCEPT, 1)), peer.connect(port)
    peer.send(association, diameter(0x80, 257, bytes(8)))
    peer.await_messages(1)
    for state in 2, 3:
        program.stop()
        program = run(NEIGHBOUR % (ACCEPT, state), "--on-succession", "keep")
        for command in 280, 271:
            peer.send(association, diameter(0x80, command, bytes(8)))
        answers = peer.await_messages(2 * state - 1)
    assert [each[-1] for each in answers] == [1] * 5


# It reads its youngest link first, and refuses an update before it has had an NG Setup.
AMF = """
door, is_set_up = listening(), False
links = [door.accept()[0], door.accept()[0]]
while True:
    link = max(select.select(links, [], [])[0], key=links.index)
    procedure = link.recv(100)[1]
    is_set_up |= procedure == 21
    link.send(bytes([0x20 if is_set_up else 0x40, procedure, 0, 3, 0, 0, 0]))
"""


def test_a_nodes_second_ngap_association_is_replayed_after_the_setup_on_its_first(run, peer, port):
    def request(procedure):
        return bytes([0, procedure, 0, 8, 0, 0, 1, 0, 27, 0, 1, 1])

    first, associations = run(AMF, "--replay", "ngap"), [peer.connect(port), peer.connect(port)]
    for count, (association, procedure) in enumerate(zip(associations, [21, 35]), 1):
        peer.send(association, request(procedure))
        peer.await_messages(count)
    first.stop()
    peer.send(associations[1], request(46))
    run(AMF.replace("while True:", "while not time.sleep(0.1):"), "--replay", "ngap", "--on-succession", "keep")
    eventually(lambda: len(peer.got()) == 3 or peer.of(hitless.Down))
    assert not peer.of(hitless.Down)


@pytest.mark.parametrize("when", ["before the restart", "during it"])
def test_a_nodes_second_ngap_association_outlasts_its_first_and_a_restart(run, peer, port, when):
    def request(procedure):
        return bytes([0, procedure, 0, 8, 0, 0, 1, 0, 27, 0, 1, 1])

    first, associations = run(AMF, "--replay", "ngap"), [peer.connect(port), peer.connect(port)]
    for count, (association, procedure) in enumerate(zip(associations, [21, 35]), 1):
        peer.send(association, request(procedure))
        peer.await_messages(count)
    if when == "during it":
        first.stop()
    peer.client.shutdown(associations[0])
    eventually(lambda: peer.of(hitless.Down))
    first.stop()
    peer.send(associations[1], request(46))
    text = """
ours, is_set_up = listening(kind=socket.SOCK_SEQPACKET), False
while True:
    message, sender = ours.recvfrom(100)
    is_set_up |= message[1] == 21
    ours.sendto(bytes([0x20 if is_set_up else 0x40, message[1], 0, 3, 0, 0, 0]), sender)
"""
    run(text, "--replay", "ngap", "--on-succession", "keep")
    eventually(lambda: len(peer.got()) == 3 or peer.of(hitless.Down, associations[1]))
    assert not peer.of(hitless.Down, associations[1])
