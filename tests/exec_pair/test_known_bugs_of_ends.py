"""Open bugs in what `hitless exec` does at a program's end. docs/known-issues.md describes them."""

import contextlib
import os
import signal

import hitless
import pytest
from lab import TIMEOUT_S, eventually
from test_commits import ECHO, answers_of_a_successor


@pytest.mark.xfail(shows="the send has returned")
def test_a_send_that_no_read_has_caused_outlasts_the_sidecar(run, peer, port):
    text = """
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
ours = listening().accept()[0]
ours.send(b"first")
signal.sigwait([signal.SIGUSR1])
ours.send(b"second")
say_unfenced("sent")
time.sleep(100)
"""
    first, association = run(text), peer.connect(port)
    peer.await_messages(1)
    first.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, first.pid, os.WSTOPPED)
    os.kill(first.child(), signal.SIGUSR1)
    first.await_saying("sent")
    first.kill()
    assert b"second" in answers_of_a_successor(run, peer, association), "the send has returned"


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
def test_a_shutdown_on_the_way_to_a_failing_exit_ends_no_association(run, peer, port):
    first, association = run(ECHO % "ours.shutdown(socket.SHUT_RDWR); os._exit(1)"), peer.connect(port)
    peer.send(association, b"request")
    first.wait(TIMEOUT_S)
    run(ECHO % "")
    with contextlib.suppress(hitless.NoAssociation):
        peer.send(association, b"again")
    eventually(lambda: peer.got() or peer.of(hitless.Down))
    assert not peer.of(hitless.Down), "the unwinding has ended it"
