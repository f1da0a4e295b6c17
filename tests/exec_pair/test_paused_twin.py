"""A paused program that was replaced may still act on what it has in hand, so that is not fed back before it ends."""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from lab import TIMEOUT_S, eventually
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


def test_a_replaced_twin_stores_nothing_that_is_fed_back_from_its_reads_in_doubt(run, peer, port, aside, tmp_path):
    text = f"""
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
held, ours = [], listening().accept()[0]
def store():
    signal.sigwait([signal.SIGUSR1]); open("{tmp_path}/ledger", "ab", 0).write(b"".join(held)); os._exit(0)
threading.Thread(target=store).start()
while message := ours.recv(100): held.append(message)
"""
    first = run(text)
    peer.send(peer.connect(port), b"kept in memory")
    eventually(lambda: "leaves those in doubt" in first.log())
    time.sleep(0.2)  # for the commit at its rest
    pause(first.pid)
    run(ECHO).await_turn()
    first.send_signal(signal.SIGCONT)
    eventually(lambda: "loses its associations" in first.log())
    first.send_signal(signal.SIGUSR1)
    assert (first.wait(TIMEOUT_S), (tmp_path / "ledger").exists()) == (125, False)
