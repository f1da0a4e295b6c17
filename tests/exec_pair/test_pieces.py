"""A program may read a message in pieces, and act on each."""

import hitless
import pytest
from lab import MODES

REPEATED = pytest.mark.xfail(strict=True, reason="journal/bug-exec-pieces-repeated.md")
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


@REPEATED
@MODES
@pytest.mark.parametrize("how", ["crash", "stop"])
def test_a_relay_forwards_no_piece_twice(run, peer, port, how, mode):
    first = run(RELAY % PIECES[1], "--finish-within", 0.1, *mode)
    association = peer.connect(port)
    peer.send(association, b"".join(PIECES))
    peer.await_last(PIECES[1])
    peer.send(association, b"next")
    getattr(first, how)()
    run(RELAY % None)
    assert peer.await_last(b"next") == [*PIECES, b"next"]


@REPEATED
def test_a_relay_whose_sidecar_is_killed_forwards_no_piece_twice(run, peer, port):
    first = run(RELAY % PIECES[1])
    association = peer.connect(port)
    peer.send(association, b"".join(PIECES))
    peer.await_last(PIECES[1])
    first.kill()
    peer.send(association, b"next")
    run(RELAY % None)
    assert peer.await_last(b"next") == [*PIECES, b"next"]


@REPEATED
@pytest.mark.parametrize("mark", [b"", b"#"], ids=["as-it-is", "rewritten"])
def test_a_relay_forwards_no_piece_to_another_association_twice(run, new_peer, port, mark):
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
    assert sink.await_last(mark + b"next") == [mark + each for each in (*PIECES, b"next")]


@pytest.mark.parametrize(
    "then, protocol",
    [("", 0), ("ours.send(b'unrelated');", 0), ("ours.send(b'unrelated');", 18)],
    ids=["no-write", "unrelated-write", "signaling-protocol"],
)
def test_a_message_whose_beginning_has_had_no_effect_reaches_the_successor_whole(run, peer, port, then, protocol):
    first = run(HEADER_FIRST % (then + "say('begun'); time.sleep(100)"))
    peer.send(peer.connect(port), b"head and body", payload_protocol=protocol)
    first.await_saying("begun")
    first.crash()
    assert run(HEADER_FIRST % "").await_saying("read") == ["head and body"]


def test_a_planned_restart_leaves_a_begun_message_and_its_association_to_the_successor(run, peer, port):
    first = run(HEADER_FIRST % "say('begun')\nwhile True: ours.send(b'beat'); select.select([], [], [], 0.4)")
    peer.send(peer.connect(port), b"head and body")
    first.await_saying("begun")
    first.stop()
    assert run(HEADER_FIRST % "ours.send(b'second')").await_saying("read") == ["head and body"]
    peer.await_last(b"second")
    assert not peer.of(hitless.Down)
