"""A close discards no message, and one on the way to a failing exit ends no association."""

import contextlib
import json

import hitless
import pytest
from lab import TIMEOUT_S, eventually
from test_commits import ECHO, answers_of_a_successor
from test_reads import ASP_UP, ASP_UP_ACK

BACKLOG = [b"%d" % number for number in range(100)]


def leave_backlog(run, peer, port, messages):
    """Returns an association on which those wait for the next program."""
    idle, association = run("door = listening(); time.sleep(100)"), peer.connect(port)
    idle.stop()
    for each in messages:
        peer.send(association, each)
    return association


def await_waiting(aside, count):
    eventually(lambda: len(aside.command("export", "--waiting").splitlines()) == count)


@pytest.fixture
def association(run, peer, port, aside):
    made = leave_backlog(run, peer, port, BACKLOG)
    await_waiting(aside, len(BACKLOG))
    return made


@pytest.mark.parametrize(
    "text, read",
    [(ECHO % "raise ValueError", 1), ("door = listening(); select.select([door], [], []); raise ValueError", 0)],
    ids=["over a message", "at its start"],
)
def test_an_uncaught_exception_leaves_the_association_and_its_backlog(run, peer, aside, association, text, read):
    assert run(text).wait(TIMEOUT_S) == 1
    assert peer.of(hitless.Down) == []
    assert answers_of_a_successor(run, peer, association) == BACKLOG[read:]
    assert aside.payloads() == BACKLOG[:read]


@pytest.mark.parametrize(
    "leave",
    ["ours.close(); time.sleep(100)", "ours.close(); os._exit(0)", "ours.close()\nwhile True: pass"],
    ids=["and sleeps", "and exits", "and computes"],
)
def test_a_close_that_the_program_means_aborts_and_sets_the_unread_aside(run, peer, aside, association, leave):
    run("ours = listening().accept()[0]; ours.send(ours.recv(100)); " + leave)
    eventually(lambda: peer.of(hitless.Down))
    assert sorted(aside.await_payloads(len(BACKLOG) - 1, "unread")) == sorted(BACKLOG[1:])


def test_what_comes_after_a_shutdown_for_reading_is_set_aside(run, peer, port, aside):
    program = run("ours = listening().accept()[0]; ours.shutdown(socket.SHUT_RD); say('shut'); time.sleep(100)")
    association = peer.connect(port)
    program.await_saying("shut")
    peer.send(association, b"late")
    assert aside.await_payloads(1, "unread") == [b"late"]


def test_a_program_that_gives_up_after_a_skip_leaves_the_rest_to_its_successor(run, peer, aside, association):
    first = run("door = listening(); ours = door.accept()[0]; say('accepted'); input(); select.select([door], [], [])")
    first.await_saying("accepted")
    aside.command("skip", "--name", json.loads(aside.command("export", "--waiting").splitlines()[0])["name"])
    first.await_turn(2)
    first.tell()
    first.wait(TIMEOUT_S)
    assert peer.of(hitless.Down) == []
    assert answers_of_a_successor(run, peer, association) == BACKLOG[1:]


def test_a_connect_that_is_given_an_aborted_association_reads_its_messages_before_the_error(run, peer, port, aside):
    peer.listen(port)
    first, association = run("ours = sctp(); ours.connect(PEER); say('up'); time.sleep(100)"), peer.accept()
    first.await_saying("up")
    first.stop()
    peer.send(association, b"last words")
    await_waiting(aside, 1)
    peer.client.abort(association)
    eventually(lambda: peer.of(hitless.Down))
    text = """
ours = sctp(); ours.setblocking(False); ours.connect_ex(PEER)
select.select([ours], [], []); time.sleep(0.1)
say("outcome", ours.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR), ours.recv(100))
"""
    assert run(text).await_saying("outcome") == ["0 b'last words'"]


def test_a_message_that_comes_after_a_clean_close_does_not_make_it_an_abort(run, peer, port):
    text = "door = listening(); ours = door.accept()[0]; ours.close(); say_unfenced('closed')\nwhile True: pass"
    program, association = run(text), peer.connect(port)
    program.await_saying("closed")
    with contextlib.suppress(hitless.NoAssociation):
        peer.send(association, b"late")
    (down,) = eventually(lambda: peer.of(hitless.Down))
    assert down.reason == hitless.CloseReason.SHUTDOWN


def test_a_client_that_closes_and_fails_leaves_no_association_to_its_next_run(run, peer, port):
    peer.listen(port)
    run("ours = sctp(); ours.connect(PEER); ours.send(b'query'); ours.close(); os._exit(1)").wait(TIMEOUT_S)
    assert eventually(lambda: peer.of(hitless.Down))


def test_a_shutdown_on_the_way_to_a_failing_exit_ends_no_association(run, peer, aside, association):
    run(ECHO % "ours.shutdown(socket.SHUT_RDWR); ours.close(); os._exit(1)").wait(TIMEOUT_S)
    assert answers_of_a_successor(run, peer, association) == BACKLOG[1:]
    assert (aside.payloads(), peer.of(hitless.Down)) == (BACKLOG[:1], [])


@pytest.mark.parametrize(
    "text",
    ["%s; time.sleep(100)", "%s; os._exit(0)", "os.fork() or (%s, os._exit(1)); time.sleep(100)"],
    ids=["and sleeps", "and exits", "in a child that fails"],
)
def test_a_shutdown_that_the_program_means_ends_the_association(run, peer, port, text):
    run("door = listening(); ours = door.accept()[0]; ours.send(b'last'); " + text % "ours.shutdown(socket.SHUT_RDWR)")
    peer.connect(port)
    (down,) = eventually(lambda: peer.of(hitless.Down))
    assert (peer.got(), down.reason) == ([b"last"], hitless.CloseReason.SHUTDOWN)


def test_an_uncaught_exception_leaves_a_signaling_link_that_the_program_has_dialled(run, peer, port):
    peer.listen(port)
    text = f"with sctp() as ours: ours.connect(PEER); ours.send({ASP_UP}); ours.recv(100); %s; raise ValueError"
    first, association = run(text % "ours.send(b'first'); ours.recv(100)", "--replay", "m3ua"), peer.accept()
    peer.await_last(ASP_UP)
    peer.send(association, ASP_UP_ACK)
    peer.await_last(b"first")
    peer.send(association, b"deadly")
    first.wait(TIMEOUT_S)
    run(text % "ours.send(b'second')", "--replay", "m3ua")
    peer.await_messages(3)
    assert (peer.got(association), peer.of(hitless.Down)) == ([ASP_UP, b"first", b"second"], [])
