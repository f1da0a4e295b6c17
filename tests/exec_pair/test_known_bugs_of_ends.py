"""Open bugs in what `hitless exec` does at a program's end. docs/known-issues.md describes them."""

import hitless
import pytest
from test_commits import ECHO, answers_of_a_successor


@pytest.mark.xfail(shows="the answer has a hole")
def test_a_restart_leaves_no_hole_in_a_long_signaling_answer(run, peer, port):
    text = ECHO % "if message == b'request': ours.send(b'begin'); time.sleep(100); message = b'end'"
    first, association = run(text, "--replay", "m3ua", "--finish-within", 0.2), peer.connect(port)
    peer.send(association, b"request")
    peer.await_messages(1)
    first.stop()
    assert peer.of(hitless.Down) or b"end" in answers_of_a_successor(run, peer, association), "the answer has a hole"


@pytest.mark.xfail(shows="it would be done twice")
def test_an_answered_message_is_not_set_aside_with_one_that_is_held(run, peer, port, aside):
    first, association = run(ECHO % "if message == b'held': continue"), peer.connect(port)
    for each in b"held", b"answered":
        peer.send(association, each)
    peer.await_messages(1)
    first.crash()
    answers_of_a_successor(run, peer, association)
    assert b"answered" not in aside.payloads(), "it would be done twice"
