"""What a predecessor has left does not keep its successors from their work."""

import hitless
from lab import TIMEOUT_S, eventually
from test_closes import await_waiting
from test_commits import DIE, ECHO
from test_reads import ASP_UP


def leave_ended_association(run, peer, port, aside, text):
    """That program dials, and is stopped. The peer then says goodbye, and shuts down."""
    peer.listen(port)
    first, association = run(text + "; time.sleep(100)"), peer.accept()
    peer.await_messages(1)
    first.stop()
    peer.send(association, b"goodbye")
    peer.client.shutdown(association)
    eventually(lambda: peer.of(hitless.Down))
    await_waiting(aside, 1)


def test_a_send_to_the_peer_of_an_ended_association_dials_it(run, peer, port, aside):
    text = "ours = sctp(socket.SOCK_SEQPACKET); ours.sendto(b'hello', PEER)"
    leave_ended_association(run, peer, port, aside, text)
    second = run(text + "; say('read', ours.recv(100)); time.sleep(100)")
    assert second.await_saying("read") == ["b'goodbye'"]
    assert peer.await_messages(2) == [b"hello"] * 2


def test_an_ended_association_fails_only_one_successor_that_greets_first(run, peer, port, aside):
    text = "ours = sctp(); ours.connect(PEER); time.sleep(0.2); ours.send(b'hello')"
    leave_ended_association(run, peer, port, aside, text)
    assert run(text + "\nwhile True: time.sleep(0.1); ours.send(b'hello')").wait(TIMEOUT_S) == 1
    run(text + "; time.sleep(100)")
    assert peer.await_messages(2) == [b"hello"] * 2
    assert aside.payloads("unread") == [b"goodbye"]


def test_an_opening_request_that_kills_is_not_replayed_for_ever(run, peer, port, aside):
    text = ECHO % f"if message == {ASP_UP}: print(flush=True); {DIE}"
    first, association = run(text, "--replay", "m3ua"), peer.connect(port)
    peer.send(association, ASP_UP)
    first.wait(TIMEOUT_S)
    run(text, "--replay", "m3ua").wait(TIMEOUT_S)
    run(text, "--replay", "m3ua")
    peer.send(association, b"data")
    assert peer.await_messages(1) == [b"data"]
    assert aside.payloads() == [ASP_UP]


def test_a_peers_new_association_is_read_after_the_end_of_its_old_one(run, peer, port, aside):
    text = """
door, links = listening(), []
while True:
    for ours in select.select([door, *links], [], [])[0]:
        if ours is door: links.append(door.accept()[0])
        elif not (message := ours.recv(100)): say("read the end"); links.remove(ours)
        elif message == b"new": say("read the new one")
"""
    first, old = run(text), peer.connect(port)
    first.stop()
    for _ in range(2000):
        peer.send(old, b"old")
    peer.client.shutdown(old)
    eventually(lambda: peer.of(hitless.Down))
    await_waiting(aside, 2000)
    peer.send(peer.connect(port), b"new")
    await_waiting(aside, 2001)
    assert run(text).await_saying("read", 2) == ["the end", "the new one"]
