"""The answers that a Diameter program is given after SIGTERM."""

import struct
import threading
import time

import hitless
import pytest
from lab import TIMEOUT_S, eventually
from test_reads import DIAMETER_READER, TWO_WAY_RELAY, diameter

REQUEST, REPEATED_REQUEST, ANSWER = 0xC0, 0xD0, 0x40
DISCONNECT_ANSWER = struct.pack("!5I", 1 << 24 | 20, 282, 0, 9, 9)


def padded(message, size):
    return struct.pack("!I", 1 << 24 | size) + message[4:].ljust(size - 4, b"\0")


@pytest.fixture
def start(run):
    return lambda text, finish_within=100: run(text, "--replay", "diameter", "--finish-within", finish_within)


def begin_handover(program):
    program.terminate()
    eventually(lambda: "Handing over" in program.log())


def leaving_reader(start, peer, port):
    """It has one request open."""
    first, association = start(DIAMETER_READER % "SOCK_STREAM"), peer.connect(port)
    peer.send(association, diameter(REQUEST, 0))
    first.await_saying("read")
    begin_handover(first)
    return first, association


def test_the_answer_to_a_disconnect_passes_no_request(start, peer, port):
    """The program would close its socket, and so discard the request (RFC 6733, 2.1.1)."""
    first, association = leaving_reader(start, peer, port)
    peer.send(association, diameter(REQUEST, 1))
    peer.send(association, DISCONNECT_ANSWER)
    assert first.await_saying("read", 2)[1] == diameter(REQUEST, 1).hex()
    assert first.await_saying("read", 3)[2] == DISCONNECT_ANSWER.hex()


def test_an_answer_is_not_read_before_an_earlier_request_of_its_stream(start, peer, port):
    first, association = leaving_reader(start, peer, port)
    peer.send(association, diameter(REQUEST, 1))
    peer.send(association, diameter(ANSWER, 1))
    assert first.await_saying("read", 2)[1] == diameter(REQUEST, 1).hex()


# As freeDiameterd does, it gives each request that it forwards a hop-by-hop identifier of its own.
RENUMBERING_RELAY = """
doors, relayed = (listening(), listening(PORT + 1)), {}
links = [door.accept()[0] for door in doors]
while True:
    for ours in select.select(links, [], [])[0]:
        message, other = ours.recv(100), links[ours is links[0]]
        if message[4] & 0x80:
            relayed[hop := os.urandom(4)] = message[12:16]
            other.send(message[:12] + hop + message[16:])
        elif hop := relayed.pop(message[12:16], None):
            other.send(message[:12] + hop + message[16:])
"""


@pytest.mark.parametrize("restarts", [1, 2])
def test_a_relays_successor_takes_the_answer_that_lies_behind_a_request(start, new_peer, port, restarts):
    relay, client, server = start(RENUMBERING_RELAY, 0.2), new_peer(), new_peer()
    near, far = client.connect(port), server.connect(port + 1)
    client.send(near, diameter(REQUEST, 1))
    (forwarded,) = server.await_messages(1)
    for _ in range(restarts - 1):
        relay.stop()
        relay = start(RENUMBERING_RELAY, 0.2)
        eventually(lambda: "Data has waited" in relay.log())
    begin_handover(relay)
    server.send(far, diameter(REQUEST, 2))
    server.send(far, forwarded[:4] + bytes([ANSWER]) + forwarded[5:])
    relay.wait(TIMEOUT_S)
    start(RENUMBERING_RELAY)
    request, answer = client.await_messages(2)
    assert (request[4], answer) == (REQUEST, diameter(ANSWER, 1))
    client.send(near, diameter(REQUEST, 3))
    assert [each[-1] for each in server.await_messages(2)] == [1, 3]


def test_an_answer_does_not_wait_for_ever_for_a_successor_that_forwards_nothing(start, new_peer, port):
    relay, client, server = start(RENUMBERING_RELAY, 0.2), new_peer(), new_peer()
    near, far = client.connect(port), server.connect(port + 1)
    client.send(near, diameter(REQUEST, 1))
    (forwarded,) = server.await_messages(1)
    relay.stop()
    server.send(far, forwarded[:4] + bytes([ANSWER]) + forwarded[5:])
    server.send(far, diameter(REQUEST, 2))
    start(RENUMBERING_RELAY.replace("message[4] & 0x80", f"message[4] == {REQUEST}"))
    assert [each[-1] for each in client.await_messages(1)] == [2]


def test_a_program_that_closes_on_an_answer_has_first_had_the_request_before_it(start, peer, port):
    text = f"""
ours = listening().accept()[0]
while (message := ours.recv(100))[4] == {REQUEST}:
    say("read", message.hex())
ours.close()
time.sleep(100)
"""
    first, association = start(text), peer.connect(port)
    peer.send(association, diameter(REQUEST, 0))
    first.await_saying("read")
    begin_handover(first)
    peer.send(association, diameter(REQUEST, 1))
    peer.send(association, diameter(ANSWER, 1))
    (down,) = eventually(lambda: peer.of(hitless.Down))
    assert first.await_saying("read", 2)[1] == diameter(REQUEST, 1).hex()
    assert down.reason == hitless.CloseReason.SHUTDOWN


def send_and_knock(peer, association, port, payload):
    """Once the program can accept the new association, the sidecar has the message."""
    peer.client.await_acceptance(peer.send(association, payload))
    peer.connect(port)


ONE_TO_MANY_CLOSER = f"""
door = listening(kind=socket.SOCK_SEQPACKET)
while door.recv(100)[4] == {REQUEST}:
    say("read")
door.close()
say("closed")
time.sleep(100)
"""


def test_a_close_on_an_answer_loses_no_earlier_request_of_another_association(start, new_peer, port):
    first, one, other = start(ONE_TO_MANY_CLOSER), new_peer(), new_peer()
    answering, asking = one.connect(port), other.connect(port)
    one.send(answering, diameter(REQUEST, 0))
    first.await_saying("read")
    begin_handover(first)
    send_and_knock(other, asking, port, diameter(REQUEST, 1))
    one.send(answering, diameter(ANSWER, 1))
    first.await_saying("closed")
    eventually(lambda: other.of(hitless.Down, asking))
    first.crash()
    assert start(DIAMETER_READER % "SOCK_SEQPACKET").await_saying("read") == [diameter(REQUEST, 1).hex()]


@pytest.mark.parametrize("is_killed", [False, True], ids=["the handover ends", "the program dies first"])
def test_a_request_that_a_handover_withholds_outlasts_a_shutdown_for_reading(start, peer, port, is_killed):
    text = """
door = listening()
ours = door.accept()[0]
say("read", ours.recv(100))
door.accept()[0].close()
ours.shutdown(socket.SHUT_RD)
say("shut")
door.accept()[0].close()
ours.close()
while %s: pass
time.sleep(100)
"""
    first, association = start(text % is_killed), peer.connect(port)
    peer.send(association, diameter(REQUEST, 0))
    first.await_saying("read")
    begin_handover(first)
    send_and_knock(peer, association, port, diameter(REQUEST, 1))
    first.await_saying("shut")
    send_and_knock(peer, association, port, diameter(ANSWER, 1))
    eventually(lambda: peer.of(hitless.Down, association))
    first.crash() if is_killed else first.wait(TIMEOUT_S)
    assert start(DIAMETER_READER % "SOCK_STREAM").await_saying("read")[0] == diameter(REQUEST, 1).hex()


def test_a_message_that_came_in_a_handover_outlasts_the_close_of_its_socket(run, peer, port):
    """The program is not given it, and so finds its socket empty. Its peer sees a graceful end."""
    text = """
door = listening()
ours = door.accept()[0]
say("read", ours.recv(100))
door.accept()[0].close()
ours.close()
time.sleep(100)
"""
    first, association = run(text, "--finish-within", 100), peer.connect(port)
    peer.send(association, b"first")
    first.await_saying("read")
    begin_handover(first)
    send_and_knock(peer, association, port, b"second")
    eventually(lambda: peer.of(hitless.Down, association))
    first.crash()
    assert run(text).await_saying("read") == ["b'second'"]


def test_an_answer_does_not_pass_a_message_that_was_half_read_at_a_peel_off(start, peer, port):
    text = """
import ctypes
door = listening(kind=socket.SOCK_SEQPACKET)
door.setsockopt(socket.IPPROTO_SCTP, 11, bytes([1]))  # SCTP_EVENTS
door.recv(100)
begun, ((_, _, info),), _, _ = door.recvmsg(4, 100)
say("begun")
sys.stdin.readline()
ours = ctypes.CDLL("libsctp.so.1").sctp_peeloff(door.fileno(), int.from_bytes(info[28:32], sys.byteorder))
say("peeled")
say("read", (begun + os.read(ours, 100)).hex())
for _ in range(2): say("read", os.read(ours, 100).hex())
time.sleep(100)
"""
    first, association = start(text), peer.connect(port)
    for number in range(3):
        peer.send(association, diameter(REQUEST, number))
    first.await_saying("begun")
    begin_handover(first)
    first.tell()
    first.await_saying("peeled")
    peer.send(association, diameter(ANSWER, 7))
    assert first.await_saying("read")[0] == diameter(REQUEST, 1).hex()
    assert first.await_saying("read", 3)[1:] == [diameter(REQUEST, 2).hex(), diameter(ANSWER, 7).hex()]


def test_the_answers_in_a_socket_are_still_given_once_the_last_request_is_answered(start, peer, port):
    """A client owes its server only the answer to a watchdog."""
    text = f"""
ours = listening().accept()[0]
ours.recv(100)
select.select([ours], [], [])
say("polled")
sys.stdin.readline()
ours.send({diameter(ANSWER, 0)})
while True:
    say("read", ours.recv(100).hex())
    time.sleep(0.05)
"""
    first, association = start(text), peer.connect(port)
    answers = [diameter(ANSWER, number) for number in range(1, 6)]
    for each in diameter(REQUEST, 0), *answers:
        peer.send(association, each)
    first.await_saying("polled")
    begin_handover(first)
    first.tell()
    assert first.await_saying("read", 5) == [each.hex() for each in answers]


def test_a_relay_is_given_its_answers_beside_a_stuck_peer(start, new_peer, port):
    filler = f"""
def fill():
    stuck = listening(PORT + 1000).accept()[0]
    stuck.setblocking(False)
    while select.select([], [stuck], [], 0.5)[1]:
        try:
            stuck.send({padded(diameter(REQUEST, 0), 100000)[:20]}.ljust(100000))
        except BlockingIOError:
            pass
    say("full")
    time.sleep(100)
threading.Thread(target=fill).start()
"""
    first, client, server = start(filler + TWO_WAY_RELAY), new_peer(), new_peer()
    near, far = client.connect(port), server.connect(port + 1)
    new_peer().connect(port + 1000)
    first.await_saying("full")
    client.send(near, diameter(REQUEST, 0))
    server.await_messages(1)
    begin_handover(first)
    server.send(far, diameter(ANSWER, 0))
    assert client.await_messages(1) == [diameter(ANSWER, 0)]


@pytest.mark.parametrize("why", ["late", "behind a full window"])
def test_a_planned_restart_loses_no_answer_that_is_held_up(start, new_peer, port, why):
    text = TWO_WAY_RELAY.replace("recv(100)", "recv(200000)[:20]")
    first, client, server = start(text, 2), new_peer(), new_peer()
    near, far = client.connect(port), server.connect(port + 1)
    client.send(near, diameter(REQUEST, 0))
    server.await_messages(1)
    begin_handover(first)

    def answer():
        if why == "late":
            first.wait(TIMEOUT_S)
        for number in range(1, 1 if why == "late" else 100):
            server.send(far, padded(diameter(REQUEST, number), 100000))
        server.send(far, diameter(ANSWER, 0))
        server.send(far, diameter(REQUEST, 1000))

    sender = threading.Thread(target=answer)
    sender.start()
    first.wait(TIMEOUT_S)
    start(text)
    sender.join()
    assert diameter(ANSWER, 0) in client.await_last(diameter(REQUEST, 1000))


@pytest.mark.parametrize("how", ["crash", "kill", "stop"])
def test_the_open_requests_and_no_others_reach_the_successor_marked_as_repeats(start, peer, port, how):
    first, association = start(DIAMETER_READER % "SOCK_STREAM", 0.2), peer.connect(port)
    for number in range(4):
        peer.send(association, diameter(REQUEST, number))
    first.await_saying("read", 4)
    for count, number in enumerate((2, 0), 1):
        first.stdin.write(diameter(ANSWER, number).hex().encode() + b"\n")
        peer.await_messages(count)
    getattr(first, how)()
    peer.send(association, diameter(REQUEST, 4))
    expected = [diameter(REPEATED_REQUEST, 1), diameter(REPEATED_REQUEST, 3), diameter(REQUEST, 4)]
    assert start(DIAMETER_READER % "SOCK_STREAM").await_saying("read", 3) == [each.hex() for each in expected]


def test_a_request_that_was_open_during_an_effect_is_set_aside(start, peer, port, aside, tmp_path):
    text = f"""
ours, ledger = listening().accept()[0], open("{tmp_path}/ledger", "ab", 0)
message = ours.recv(100)
say("read")
select.select([ours, sys.stdin], [], [])
ledger.write(message)
say("entered")
ours.recv(100)
"""
    first, association = start(text), peer.connect(port)
    peer.send(association, diameter(REQUEST, 0))
    first.await_saying("read")
    first.tell()
    first.await_saying("entered")
    first.crash()
    peer.send(association, diameter(REQUEST, 1))
    assert start(DIAMETER_READER % "SOCK_STREAM").await_saying("read") == [diameter(REQUEST, 1).hex()]
    assert aside.await_payloads(1) == [diameter(REQUEST, 0)]


@pytest.mark.parametrize(
    "earlier, later, payload_protocols",
    [
        ("diameter", "none", [46, 46]),
        ("diameter", "auto", [0, 0]),
        ("auto", "none", [0, 46]),
        ("auto", "diameter", [0, 46]),
    ],
)
def test_each_answer_is_read_once_though_the_successor_replays_otherwise(
    run, peer, port, earlier, later, payload_protocols
):
    replay = lambda protocol: [] if protocol == "auto" else ["--replay", protocol]
    first = run(DIAMETER_READER % "SOCK_STREAM", *replay(earlier), "--finish-within", 100)
    association = peer.connect(port)
    peer.send(association, diameter(REQUEST, 0), payload_protocol=46)
    first.await_saying("read")
    begin_handover(first)
    sent = [diameter(REQUEST, 1), diameter(ANSWER, 1), diameter(ANSWER, 2), diameter(REQUEST, 2)]
    for message, payload_protocol in zip(sent, [46, *payload_protocols, 46]):
        peer.send(association, message, payload_protocol=payload_protocol)
    eventually(lambda: sent[2].hex() in first.said("read"))
    first.crash()
    second = run(DIAMETER_READER % "SOCK_STREAM", *replay(later))
    eventually(lambda: sent[3].hex() in second.said("read"))
    still_open = [diameter(REPEATED_REQUEST, number) for number in (0, 1)]
    assert first.said("read")[1:] + second.said("read") == [each.hex() for each in (*sent[:3], *still_open, sent[3])]


@pytest.mark.parametrize("replay", ["none", "diameter"])
def test_no_answer_is_read_again_that_version_1_had_given_early(lab, name, run, peer, port, replay):
    idle, association = run("door = listening(); time.sleep(100)"), peer.connect(port)
    idle.stop()
    sent = [diameter(REQUEST, 1), diameter(ANSWER, 1), diameter(REQUEST, 2), diameter(ANSWER, 2)]
    for message in sent:
        peer.send(association, message, payload_protocol=46)
    endpoints = [lab.endpoint(node) for node in "ab"]
    with hitless.Client(name, endpoints, auto_commit=False, per_association=True, pair="lab") as old:
        is_first_answer = lambda event: isinstance(event, hitless.Message) and event.payload == sent[1]
        (early,) = eventually(lambda: list(filter(is_first_answer, old.receive(0.01))))
        checkpoint = struct.pack("<9xQ14x", early.sequence)  # as d15bcc54 writes it
        old.await_acceptance(old.commit_progress([hitless.Progress(early.association, 0, checkpoint)]))
    successor = run(DIAMETER_READER % "SOCK_STREAM", "--replay", replay)
    eventually(lambda: sent[3].hex() in successor.said("read"))
    assert successor.said("read") == [each.hex() for each in (sent[0], *sent[2:])]
