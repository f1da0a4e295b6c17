"""Open bugs in what a successor gets under `hitless exec`. docs/known-issues.md describes them."""

import os
import signal
import time

import pytest
import test_links as links
from lab import eventually
from test_commits import answers_of_a_successor
from test_other_calls import polls_after_a_refusal
from test_reads import ASP_UP, ASP_UP_ACK
from test_unanswered import SPINNER


def pause(process):
    os.kill(process, signal.SIGSTOP)
    eventually(lambda: ") T " in open(f"/proc/{process}/stat").read())


@pytest.mark.xfail(shows="the links have been ended")
@pytest.mark.parametrize(
    "before, after, bound",
    [
        pytest.param(links.AT_ONCE, links.AT_ONCE, (), id="at-once"),
        pytest.param(links.ONE_ANEW, links.IN_TURN, (), id="one-anew"),
        pytest.param(links.EACH_RENEWED, links.IN_TURN, (), id="each-renewed"),
        pytest.param(links.LAST_RENEWED, links.IN_TURN, (), id="last-renewed"),
        pytest.param(links.LAST_FIRST, links.IN_TURN, (5,), id="one-bound"),
    ],
)
def test_a_twin_keeps_its_unbound_links_to_one_peer(run, peer, port, before, after, bound):
    peer.listen(port)
    first = links.start(run, "a", before, bound)
    peer.await_messages(6)
    links.start(run, "b", after, bound)
    first.stop()
    streams, kept = links.streams(peer, 12), links.expected(kept=range(6))
    assert streams in (kept, links.expected(bound, anew={*range(6)} - {*bound}))
    assert streams == kept, "the links have been ended"


@pytest.mark.parametrize(
    "options",
    [pytest.param([], marks=pytest.mark.xfail(shows="the send has returned")), ["--fence-every-send"]],
    ids=["default", "fenced"],
)
def test_a_send_that_has_returned_outlasts_the_sidecar(run, peer, port, options):
    text = """
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
ours = listening().accept()[0]
ours.send(b"first")
say("ready")
signal.sigwait([signal.SIGUSR1])
ours.send(b"second")
say_unfenced("sent")
time.sleep(100)
"""
    first, association = run(text, *options), peer.connect(port)
    first.await_saying("ready")
    pause(first.pid)
    os.kill(first.child(), signal.SIGUSR1)
    time.sleep(0.5) if options else first.await_saying("sent")
    first.kill()
    answers = answers_of_a_successor(run, peer, association)
    assert answers == [b"first"] + [b"second"] * len(first.said("sent")), "the send has returned"


@pytest.mark.xfail(shows="it is stored late")
def test_a_twin_that_wakes_stores_nothing_behind_its_successor(run, peer, port, aside, tmp_path):
    text = f"""
ours, ledger = listening().accept()[0], open("{tmp_path}/ledger", "ab", 0)
while message := ours.recv(100):
    os.write(1, b"begun\\n")
    message == b"first " and signal.raise_signal(signal.SIGSTOP)
    ledger.write(message); ours.send(message)
"""
    first, association = run(text), peer.connect(port)
    peer.send(association, b"first ")
    eventually(lambda: ") T " in open(f"/proc/{first.child()}/stat").read())
    pause(first.pid)
    run(text)
    peer.send(association, b"second ")
    peer.await_last(b"second ")
    assert aside.await_payloads(1) == [b"first "]
    os.kill(first.child(), signal.SIGCONT)
    eventually(lambda: ") S " in open(f"/proc/{first.child()}/stat").read())
    assert (tmp_path / "ledger").read_bytes() == b"second ", "it is stored late"


@pytest.mark.xfail(shows="it has begun again")
def test_stream_sequence_numbers_go_on_for_a_successor(run, peer, port):
    text = """
door = listening(); door.setsockopt(socket.IPPROTO_SCTP, 32, 1)  # SCTP_RECVRCVINFO
ours = door.accept()[0]
while True: ours.send(b"%d" % int.from_bytes(ours.recvmsg(100, 100)[1][0][2][2:4], sys.byteorder))
"""
    first, association = run(text), peer.connect(port)
    peer.send(association, b"first")
    peer.await_last(b"0")
    first.stop()
    run(text)
    peer.send(association, b"second")
    assert peer.await_messages(2) == [b"0", b"1"], "it has begun again"


@pytest.mark.xfail(shows="there is no EPOLLERR")
def test_epoll_reports_a_refused_connect_as_an_error(run):
    assert polls_after_a_refusal(run, "epoll") == ["True", "False"], "there is no EPOLLERR"


@pytest.mark.xfail(shows="each is a round trip")
def test_a_successor_sets_the_options_of_its_associations_without_waiting(run, peer, port):
    """That wait is what makes a Go successor slow. A test of its seconds would pass on a quick machine."""
    text = """
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
ours = listening().accept()[0]; say_unfenced("accepted"); signal.sigwait([signal.SIGUSR1])
ours.setsockopt(socket.IPPROTO_SCTP, 11, bytes([1]))  # SCTP_EVENTS
say_unfenced("set")
"""
    program, _ = run(text), peer.connect(port)
    program.await_saying("accepted")
    pause(program.pid)
    os.kill(program.child(), signal.SIGUSR1)
    time.sleep(0.5)
    assert program.said("set"), "each is a round trip"


@pytest.mark.xfail(shows="the waits add up")
def test_a_restart_of_a_program_that_never_rests_holds_messages_up_for_at_most_3_s(run, peer, port):
    text = f"""
signal.signal(signal.SIGTERM, signal.SIG_IGN)
{SPINNER}
ours = listening().accept()[0]
try:
    while message := ours.recv(100): ours.send({ASP_UP_ACK} if message == {ASP_UP} else message)
finally: time.sleep(100)
"""
    first, association = run(text, "--replay", "m3ua"), peer.connect(port)
    for each in ASP_UP, b"first":
        peer.send(association, each)
    peer.await_last(b"first")
    began = time.monotonic()
    first.stop()
    run(text, "--replay", "m3ua")
    peer.send(association, b"second")
    peer.await_last(b"second")
    assert time.monotonic() - began < 3, "the waits add up"


@pytest.mark.xfail(shows="its request is set aside")
def test_a_death_sets_nothing_aside_behind_large_answers(run, peer, port, aside):
    text = """
ours = listening().accept()[0]; ours.recv(100)
for _ in range(3): ours.send(bytes(200_000))
os.abort()
"""
    program, association = run(text), peer.connect(port)
    peer.send(association, b"request")
    program.wait()
    answers_of_a_successor(run, peer, association)
    assert aside.payloads() == [], "its request is set aside"
