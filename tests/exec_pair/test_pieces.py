"""A program may read a message in pieces, and act on each."""

import hitless
import pytest
from lab import MODES

PIECES = [b"%04d" % number for number in range(4)]
RELAY = """
ours = listening().accept()[0]
while piece := ours.recv(4):
    ours.send(piece)
    if piece == %r: say("stuck"); time.sleep(100)
"""
HEADER_FIRST = """
ours = listening().accept()[0]
header = ours.recv(4)
%s
say("read", (header + ours.recv(100)).decode())
time.sleep(100)
"""


@MODES
@pytest.mark.parametrize("how", ["crash", "stop"])
def test_a_relay_forwards_no_piece_twice(run, peer, port, how, mode, aside):
    first = run(RELAY % PIECES[1], "--finish-within", 0.1, *mode)
    association = peer.connect(port)
    peer.send(association, b"".join(PIECES))
    peer.await_last(PIECES[1])
    peer.send(association, b"next")
    getattr(first, how)()
    run(RELAY % None)
    assert peer.await_last(b"next") == [*PIECES[:2], b"next"]
    assert aside.await_payloads(1) == [b"".join(PIECES)]


def test_a_relay_whose_sidecar_is_killed_forwards_no_piece_twice(run, peer, port, aside):
    first = run(RELAY % PIECES[1])
    association = peer.connect(port)
    peer.send(association, b"".join(PIECES))
    peer.await_last(PIECES[1])
    first.kill()
    peer.send(association, b"next")
    run(RELAY % None)
    assert peer.await_last(b"next") == [*PIECES[:2], b"next"]
    assert aside.await_payloads(1) == [b"".join(PIECES)]


@pytest.mark.parametrize("mark", [b"", b"#"], ids=["as-it-is", "rewritten"])
def test_a_relay_forwards_no_piece_to_another_association_twice(run, new_peer, port, mark, aside):
    text = """
source, sink = listening(), listening(PORT + 1)
source, sink = source.accept()[0], sink.accept()[0]
while piece := source.recv(4):
    sink.send(%r + piece)
    if piece == %r: time.sleep(100)
"""
    first, source, sink = run(text % (mark, PIECES[1])), new_peer(), new_peer()
    association = source.connect(port)
    sink.connect(port + 1)
    source.send(association, b"".join(PIECES))
    sink.await_last(mark + PIECES[1])
    first.crash()
    source.send(association, b"next")
    run(text % (mark, None))
    assert sink.await_last(mark + b"next") == [mark + each for each in (*PIECES[:2], b"next")]
    assert aside.await_payloads(1) == [b"".join(PIECES)]


def test_a_message_that_was_answered_on_a_peek_is_not_answered_again(run, peer, port, aside):
    first = run("ours = listening().accept()[0]; ours.send(ours.recv(100, socket.MSG_PEEK)); time.sleep(100)")
    association = peer.connect(port)
    peer.send(association, b"seen")
    peer.await_messages(1)
    first.crash()
    peer.send(association, b"next")
    run(RELAY % None)
    assert peer.await_last(b"next") == [b"seen", b"next"]
    assert aside.await_payloads(1) == [b"seen"]


@pytest.mark.parametrize("how", ["crash", "stop"])
def test_a_message_whose_beginning_has_had_no_effect_reaches_the_successor_whole(run, peer, port, how):
    first = run(HEADER_FIRST % "say('begun'); time.sleep(100)", "--finish-within", 0.1)
    peer.send(peer.connect(port), b"head and body")
    first.await_saying("begun")
    getattr(first, how)()
    assert run(HEADER_FIRST % "").await_saying("read") == ["head and body"]


@pytest.mark.parametrize("protocol", [0, 18], ids=["any-protocol", "signaling-protocol"])
@pytest.mark.parametrize("how", ["crash", "stop"])
def test_a_begun_message_that_a_write_has_followed_is_kept_whole(run, peer, port, aside, how, protocol):
    """The program makes the same calls as a relay of pieces, so only the operator can know that it is none."""
    first = run(HEADER_FIRST % "while True: ours.send(b'beat'); select.select([], [], [], 0.4)")
    peer.send(peer.connect(port), b"head and body", payload_protocol=protocol)
    peer.await_messages(1)
    getattr(first, how)()
    second = run(HEADER_FIRST % "ours.send(b'second')", "--on-succession", "keep")
    assert aside.await_payloads(1) == [b"head and body"]
    aside.command("feed", "--all")
    assert second.await_saying("read") == ["head and body"]
    peer.await_last(b"second")
    assert not peer.of(hitless.Down)
