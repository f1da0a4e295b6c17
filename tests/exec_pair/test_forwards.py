"""A Diameter relay's successor repeats no request, whichever server it chooses and however its predecessor ended."""

import time

import hitless
import pytest
from lab import TIMEOUT_S, eventually
from test_diameter import ANSWER, REPEATED_REQUEST, REQUEST
from test_reads import diameter

# It takes an answer only from the server that it has asked, and under the identifier that it has chosen.
RELAY = """
door, relayed = listening(), {}
client, *servers = links = [door.accept()[0] for _ in range(3)]
server = servers[%d]
while True:
    for ours in select.select(links, [], [])[0]:
        say('read', (message := ours.recv(100)).hex())
        if not message:
            links.remove(ours)
        elif ours is client:
            relayed[hop := os.urandom(4)] = message[12:16]
            server.send(message[:12] + hop + message[16:]); say("forwarded")
        elif ours is server and message[12:16] in relayed:
            say("answered")
            %s or client.send(message[:12] + relayed.pop(message[12:16]) + message[16:])
"""
LAST = diameter(ANSWER, 99)


def answer_to(request):
    return request[:4] + bytes([ANSWER]) + request[5:]


@pytest.fixture
def start(run):
    options = "--replay", "diameter", "--finished-by", "answer", "--drain-for", 0.1, "--finish-within", 0.2
    return lambda server, holds_answers=False: run(RELAY % (server, holds_answers), *options)


@pytest.mark.parametrize("server", [0, 1], ids=["the same server", "another server"])
@pytest.mark.parametrize("how", ["stop", "crash", "kill"])
def test_a_thousand_open_requests_are_answered_and_none_is_repeated(start, peer, port, aside, how, server):
    first = start(0)
    client, *servers = (peer.connect(port) for _ in range(3))
    for number in range(1000):
        peer.send(client, diameter(REQUEST, number))
    forwards = peer.await_messages(1000)
    getattr(first, how)()
    for each in forwards[:500]:
        peer.send(servers[0], answer_to(each))
    start(server).await_saying("forwarded", 1000)
    for each in forwards[500:]:
        peer.send(servers[0], answer_to(each))
    peer.await_messages(2000)
    assert peer.got(client) == [diameter(ANSWER, number) for number in range(1000)]
    assert (peer.got(servers[0]), peer.got(servers[1]), aside.payloads()) == (forwards, [], [])


@pytest.mark.parametrize("servers_chosen", [(0, 0), (0, 1), (0, 1, 0)], ids=str)
def test_an_answer_that_a_relay_has_read_and_not_passed_on_reaches_its_successor(start, peer, port, servers_chosen):
    *holders, last = servers_chosen
    relay = start(holders[0], holds_answers=True)
    client, *servers = (peer.connect(port) for _ in range(3))
    peer.send(client, diameter(REQUEST, 1))
    (forward,) = peer.await_messages(1)
    peer.send(servers[0], answer_to(forward))
    for server in *holders[1:], None:
        relay.await_saying("answered")
        relay.kill()
        relay = start(last) if server is None else start(server, holds_answers=True)
    assert peer.await_messages(2) == [forward, diameter(ANSWER, 1)]


@pytest.mark.parametrize("server", [0, 1], ids=["the same server", "another server"])
def test_a_crash_over_an_answer_repeats_neither_its_request_nor_that_answer(start, peer, port, server):
    first = start(0)
    client, *servers = (peer.connect(port) for _ in range(3))
    peer.send(client, diameter(REQUEST, 1))
    (forward,) = peer.await_messages(1)
    first.kill()
    second = start(server, holds_answers="os.abort()")
    second.await_saying("forwarded")
    peer.send(servers[0], answer_to(forward))
    second.wait(TIMEOUT_S)
    third = start(0)
    assert peer.await_messages(2) == [forward, diameter(ANSWER, 1)]
    peer.send(servers[0], LAST)
    eventually(lambda: LAST.hex() in third.said("read"))
    assert len(third.said("read")) == 3


def test_an_answer_that_was_shown_on_another_link_is_not_read_again(start, run, peer, port):
    first = start(0)
    client, *servers = (peer.connect(port) for _ in range(3))
    peer.send(client, diameter(REQUEST, 1))
    (forward,) = peer.await_messages(1)
    first.kill()
    deaf = RELAY.replace("select.select(links,", "select.select(links[::2],") % (1, False)
    second = run(deaf, "--replay", "diameter", "--finished-by", "answer")
    second.await_saying("forwarded")
    for each in diameter(ANSWER, 7), answer_to(forward):
        peer.send(servers[0], each)
    time.sleep(0.5)  # in which the answer could overtake the unread one
    second.kill()
    third = start(0)
    peer.send(servers[0], LAST)
    eventually(lambda: LAST.hex() in third.said("read"))
    assert peer.await_messages(2) == [forward, diameter(ANSWER, 1)]
    reads = map(bytes.fromhex, second.said("read") + third.said("read"))
    assert sum(each[4] == ANSWER and each[16:] == forward[16:] for each in reads) == 1


@pytest.mark.parametrize("is_forwarded_first", [True, False], ids=["after the second forward", "before it"])
def test_a_request_goes_to_the_successors_server_if_the_first_servers_link_ends(start, peer, port, is_forwarded_first):
    first = start(0)
    client, *servers = (peer.connect(port) for _ in range(3))
    peer.send(client, diameter(REQUEST, 1))
    peer.await_messages(1)
    first.kill()
    if is_forwarded_first:
        start(1).await_saying("forwarded")
        time.sleep(0.1)
        assert peer.got(servers[1]) == []
    peer.client.shutdown(servers[0])
    if not is_forwarded_first:
        eventually(lambda: peer.of(hitless.Down))
        start(1)
    (second,) = eventually(lambda: peer.got(servers[1]))
    peer.send(servers[1], answer_to(second))
    assert (second[4], eventually(lambda: peer.got(client))) == (REPEATED_REQUEST, [diameter(ANSWER, 1)])
