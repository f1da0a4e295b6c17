"""Open bugs in what a successor gets under `hitless exec`. docs/known-issues.md describes them."""

import os
import signal
import time

import pytest
from lab import BY_ECHO
from test_limits import pause
from test_reads import ASP_UP, ASP_UP_ACK
from test_unanswered import SPINNER


def test_a_successor_sets_the_options_of_its_associations_without_waiting(run, peer, port):
    """That wait made a Go successor slow. A test of its seconds would pass on a quick machine."""
    text = """
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
ours = listening().accept()[0]; say_unfenced("accepted"); signal.sigwait([signal.SIGUSR1])
ours.setsockopt(socket.IPPROTO_SCTP, 11, bytes([1]))  # SCTP_EVENTS
wanted = bytes(8) + bytes([0, 0, 0, 60]) + ours.getsockopt(socket.IPPROTO_SCTP, 10, 32)[12:]  # SCTP_DEFAULT_SEND_PARAM
ours.setsockopt(socket.IPPROTO_SCTP, 10, wanted)
assert ours.getsockopt(socket.IPPROTO_SCTP, 10, 32) == wanted
say_unfenced("set")
"""
    program, _ = run(text), peer.connect(port)
    program.await_saying("accepted")
    pause(program.pid)
    os.kill(program.child(), signal.SIGUSR1)
    program.await_saying("set")


@pytest.mark.parametrize(
    "contract", [pytest.param((), marks=pytest.mark.xfail(shows="the waits add up")), BY_ECHO], ids=["none", "answer"]
)
def test_a_restart_of_a_program_that_never_rests_holds_messages_up_for_at_most_3_s(run, peer, port, contract):
    text = f"""
signal.signal(signal.SIGTERM, signal.SIG_IGN)
{SPINNER}
ours = listening().accept()[0]
try:
    while message := ours.recv(100): ours.send({ASP_UP_ACK} if message == {ASP_UP} else message)
finally: time.sleep(100)
"""
    first, association = run(text, "--replay", "m3ua", *contract), peer.connect(port)
    for each in ASP_UP, b"first":
        peer.send(association, each)
    peer.await_last(b"first")
    began = time.monotonic()
    first.stop()
    run(text, "--replay", "m3ua", *contract)
    peer.send(association, b"second")
    peer.await_last(b"second")
    assert time.monotonic() - began < 3, "the waits add up"
