"""A paused program that was replaced may still act on what it has in hand, so that is not fed back before it ends."""

import os
import signal
import subprocess
from pathlib import Path

import pytest
from lab import eventually
from test_limits import pause

STOPS_WITH_THE_FIRST_IN_HAND = """
ours = listening().accept()[0]
while message := ours.recv(100):
    os.write(1, b"begun\\n")
    message == b"first" and signal.raise_signal(signal.SIGSTOP)
    ours.send(message)
"""
ECHO = """
ours = listening().accept()[0]
while message := ours.recv(100): ours.send(message)
"""


@pytest.fixture(params=[(), ("--finished-by", "rest", "--retain-for", 0)], ids=["copies", "no_copies"])
def paused(request, run, peer, port, aside):
    first, association = run(STOPS_WITH_THE_FIRST_IN_HAND, *request.param), peer.connect(port)
    peer.send(association, b"first")
    eventually(lambda: ") T " in open(f"/proc/{first.child()}/stat").read())
    pause(first.pid)
    run(ECHO, *request.param)
    peer.send(association, b"second")
    peer.await_last(b"second")
    assert aside.await_payloads(1) == [b"first"]
    with pytest.raises(subprocess.CalledProcessError) as refusal:
        aside.command("feed", "--all", stderr=subprocess.PIPE)
    assert "may only be paused" in refusal.value.stderr and aside.payloads() == [b"first"]
    return first


def test_feed_waits_until_the_twin_is_killed(paused, peer, aside):
    paused.kill()
    aside.command("feed", "--all")
    peer.await_last(b"first")


def test_feed_waits_until_the_twin_has_woken_and_ended_its_program(paused, peer, aside):
    program = paused.child()
    os.kill(paused.pid, signal.SIGCONT)
    aside.command("feed", "--all")
    status = Path(f"/proc/{program}/stat")
    assert not status.exists() or ") Z " in status.read_text()
    peer.await_last(b"first")


def test_feed_takes_the_operators_word_that_the_twin_has_ended(paused, peer, aside):
    aside.command("feed", "--all", "--force")
    peer.await_last(b"first")
