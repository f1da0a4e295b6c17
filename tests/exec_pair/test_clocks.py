"""The age of an open request does not depend on how the twins' wall clocks are set."""

import time

import pytest
from lab import BY_ECHO
from test_commits import ECHO
from test_processes import compiled

CLOCK = """
#include <time.h>
time_t time(time_t* unused) {
  struct timespec now;
  return clock_gettime(CLOCK_REALTIME, &now), now.tv_sec + %d;
}
"""
KEEPS_OPEN = ECHO % "ours.send(b'trying'); continue"


@pytest.fixture
def clock(tmp_path, monkeypatch):
    """Makes the library that sets a clock ahead."""
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0:detect_leaks=0")

    def make(seconds):
        (tmp_path / str(seconds)).mkdir()
        return compiled(tmp_path / str(seconds), CLOCK % seconds, "-shared", "-fPIC")

    return make


def test_successors_whose_clocks_are_ahead_are_given_the_open_requests(run, peer, port, clock):
    program, association = run(KEEPS_OPEN, *BY_ECHO), peer.connect(port)
    peer.send(association, b"request")
    for count, (text, seconds) in enumerate([(KEEPS_OPEN, 60), (ECHO % "", 120)], 1):
        peer.await_messages(count)
        program.kill()
        program = run(text, *BY_ECHO, preload=clock(seconds))
    assert peer.await_messages(3) == [b"trying", b"trying", b"request"]


def test_a_twin_whose_clock_is_ahead_is_given_them_after_a_takeover(run, peer, port, lab, clock):
    first, association = run(KEEPS_OPEN, *BY_ECHO), peer.connect(port)
    run(ECHO % "", *BY_ECHO, preload=clock(60))
    peer.send(association, b"request")
    peer.await_messages(1)
    time.sleep(2)  # for the twin to hear this primary
    lab.kill(primary := lab.primary())
    first.kill()
    peer.send(association, b"the end")
    got = peer.await_last(b"the end")
    lab.start(primary)
    lab.await_protection()
    assert b"request" in got


@pytest.mark.xfail(shows="it goes by its wall clock")
def test_a_successor_that_starts_after_a_takeover_does_not_trust_its_clock(run, peer, port, lab, clock):
    ahead = clock(60)
    first, association = run(KEEPS_OPEN, *BY_ECHO), peer.connect(port)
    peer.send(association, b"request")
    peer.await_messages(1)
    first.crash()
    lab.kill(primary := lab.primary())
    lab.start(primary)
    lab.await_protection()
    run(ECHO % "", *BY_ECHO, preload=ahead)
    peer.send(association, b"the end")
    assert b"request" in peer.await_last(b"the end"), "it goes by its wall clock"


def test_a_successor_whose_clock_is_behind_is_not_given_an_old_request(run, peer, port, aside, clock):
    first, association = run(KEEPS_OPEN, *BY_ECHO), peer.connect(port)
    peer.send(association, b"request")
    peer.await_messages(1)
    first.crash()
    behind = clock(-60)
    time.sleep(32)
    run(ECHO % "", *BY_ECHO, preload=behind)
    peer.send(association, b"the end")
    assert b"request" not in peer.await_last(b"the end")
    assert aside.await_payloads(1) == [b"request"]
