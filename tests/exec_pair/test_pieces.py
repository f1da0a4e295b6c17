"""A program may read a message in pieces, and act on each."""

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
def test_a_relay_forwards_no_piece_twice(run, peer, port, how, mode):
    first = run(RELAY % PIECES[1], "--finish-within", 0.1, *mode)
    association = peer.connect(port)
    peer.send(association, b"".join(PIECES))
    peer.await_last(PIECES[1])
    peer.send(association, b"next")
    getattr(first, how)()
    second = run(RELAY % None)
    assert peer.await_last(b"next") == PIECES[:2] + [b"next"]
    assert "may not have acted on its last 1 reads" in second.log()


def test_a_relay_whose_sidecar_is_killed_forwards_no_piece_twice(run, peer, port):
    first = run(RELAY % PIECES[1])
    association = peer.connect(port)
    peer.send(association, b"".join(PIECES))
    peer.await_last(PIECES[1])
    first.kill()
    peer.send(association, b"next")
    run(RELAY % None)
    assert peer.await_last(b"next") == PIECES[:2] + [b"next"]


@pytest.mark.parametrize(
    "mark",
    [
        pytest.param(b"", id="as-it-is"),
        pytest.param(
            b"#", id="rewritten", marks=pytest.mark.xfail(strict=True, reason="journal/bug-exec-pieces-repeated.md")
        ),
    ],
)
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
    assert sink.await_last(mark + b"next") == [mark + each for each in (*PIECES[:2], b"next")]


@pytest.mark.parametrize(
    "then, protocol", [("", 0), ("ours.send(b'unrelated');", 18)], ids=["no-write", "signaling-protocol"]
)
def test_a_message_whose_beginning_has_had_no_effect_reaches_the_successor_whole(run, peer, port, then, protocol):
    first = run(HEADER_FIRST % (then + "say('begun'); time.sleep(100)"))
    peer.send(peer.connect(port), b"head and body", payload_protocol=protocol)
    first.await_saying("begun")
    first.crash()
    assert run(HEADER_FIRST % "").await_saying("read") == ["head and body"]
