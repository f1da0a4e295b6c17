"""Open bugs in what `hitless exec` does at a program's end. docs/known-issues.md describes them."""

import signal

import hitless
import pytest
from lab import TIMEOUT_S, eventually
from test_closes import await_waiting, leave_backlog
from test_commits import ECHO, answers_of_a_successor
from test_shapes import request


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


@pytest.mark.xfail(shows="the unwinding has ended it")
def test_an_exception_leaves_an_association_of_an_unknown_protocol_that_was_dialled(run, peer, port):
    peer.listen(port)
    run("with sctp() as ours: ours.connect(PEER); ours.send(b'first'); raise ValueError").wait(TIMEOUT_S)
    run("ours = sctp(); ours.connect(PEER); ours.send(b'second'); time.sleep(100)")
    peer.await_messages(2)
    assert len(peer.of(hitless.Up)) == 1, "the unwinding has ended it"


@pytest.mark.xfail(shows="the twin has been ended")
def test_a_deposed_diameter_twin_outlives_an_effect_that_no_request_has_caused(run, peer, port):
    text = "ours = listening().accept()[0]; ours.recv(100); say('read'); select.select([ours], [], []); input()"
    first = run(text + "; os.write(1, b'tick'); os._exit(0)", "--replay", "diameter")
    peer.send(peer.connect(port), request(1))
    first.await_saying("read")
    first.send_signal(signal.SIGSTOP)
    run(text, "--replay", "diameter").await_turn()
    first.send_signal(signal.SIGCONT)
    eventually(lambda: "loses its associations" in first.log())
    first.tell()
    assert first.wait(TIMEOUT_S) == 0, "the twin has been ended"


@pytest.mark.xfail(shows="it has taken the whole backlog")
def test_a_backlog_that_the_program_does_not_read_stays_with_the_pair(run, peer, port, aside):
    backlog = [bytes(60_000)] * 25
    leave_backlog(run, peer, port, backlog)
    await_waiting(aside, len(backlog))
    successor = run("door = listening(); select.select([door], [], []); say('offered'); time.sleep(100)")
    successor.await_saying("offered")
    successor.stop()
    assert f"unread_handed_over={len(backlog)}" not in successor.log(), "it has taken the whole backlog"
