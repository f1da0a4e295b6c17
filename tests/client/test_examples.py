import contextlib
import subprocess
import sys
from pathlib import Path

import hitless
import pytest
from rig import BIN, TIMEOUT_S, Gateway

_HOARDED = 1000
ECHOES = {
    "c++": [BIN / "hitless-echo"],
    "c": [BIN / "hitless-echo-c"],
    "python": [sys.executable, "-B", Path(__file__).parents[2] / "examples/echo.py"],
}
COUNTERS = {
    "c worker": [BIN / "hitless-count-c"],
    "python worker": [sys.executable, "-B", Path(__file__).parents[2] / "examples/count.py"],
}
RELEASED = {"released c worker": [BIN.parent / "test-bin/released_count"]}


@pytest.fixture
def start(folder, near):
    started = []

    def start_echo(language, key="app.key", **options):
        started.append(
            subprocess.Popen([*(ECHOES | COUNTERS | RELEASED)[language], "app", folder / key, near.address], **options)
        )
        return started[-1]

    yield start_echo
    for echo in started:
        echo.kill()
        echo.wait()


def send(peer, numbers):
    for number in numbers:
        peer.client.send(hitless.Message(peer.association, b"%d" % number, stream=3), timeout=None)


def expect(peer, numbers):
    assert [int(peer.next(hitless.Message).payload) for _ in numbers] == list(numbers)


@pytest.mark.parametrize("language", ECHOES)
def test_each_echo_returns_every_message_in_order(peer, start, language):
    start(language)
    send(peer, range(2000))
    expect(peer, range(2000))


@pytest.mark.parametrize("language", ["c++", "python"])
def test_an_echo_that_commits_repeats_nothing_however_it_is_killed(peer, start, language):
    for first in range(0, 10_000, 2000):
        echo = start(language)
        send(peer, range(first, first + 2000))
        expect(peer, range(max(first - 1000, 0), first + 1000))
        echo.kill()
    start(language)
    expect(peer, range(9000, 10_000))
    assert not peer.client.receive(0.2)


def test_a_rolling_restart_of_workers_in_c_and_python_shows_the_peer_nothing(peer, start):
    running = [start(language) for language in COUNTERS]
    for turn, language in enumerate([*COUNTERS] * 3):
        send(peer, range(1000))
        expect(peer, range(max(1000 * turn - 499, 1), 1000 * turn + 501))
        running.pop(0).kill()
        running.append(start(language))
    expect(peer, range(5501, 6001))
    assert not peer.client.receive(0.2)


def test_a_program_that_was_built_against_the_released_header_goes_on_from_a_new_one(peer, start):
    for turn, language in enumerate(["c worker", "released c worker"] * 2):
        worker = start(language)
        send(peer, range(100))
        expect(peer, range(100 * turn + 1, 100 * turn + 101))
        worker.kill()


def test_each_example_says_that_its_key_is_wrong(start):
    for example in [start(language, "wrong.key", stderr=subprocess.PIPE, text=True) for language in ECHOES | COUNTERS]:
        assert "credential" in next(line for line in example.stderr if "no gateway can be reached" in line)


@pytest.fixture
def hoarder(folder, near, attach):
    """A second peer."""
    dial = f'dial = [{{ addresses = ["{near.address}"], port = 7, application = "app" }}]'
    gateway = Gateway(folder, "third", "127.0.0.3", dial)
    hoarder = attach(gateway.socket)
    hoarder.association = hoarder.next(hitless.Up).association
    yield hoarder
    gateway.kill()


def hoard(hoarder):
    """Sends more than the gateways and the libraries will hold, and does not read."""
    with contextlib.suppress(hitless.NoAssociation):
        for number in range(_HOARDED):
            hoarder.client.send(hitless.Message(hoarder.association, b"%30000d" % number), timeout=TIMEOUT_S)


@pytest.mark.parametrize("language", ECHOES)
def test_an_echo_goes_on_for_others_while_one_peer_does_not_read(peer, hoarder, start, language):
    start(language)
    hoard(hoarder)
    send(peer, range(100))
    expect(peer, range(100))
    hoarder.next(hitless.Down) if language == "c" else expect(hoarder, range(_HOARDED))


@pytest.mark.parametrize("language", ["c++", "python"])
def test_a_peer_whose_echoes_died_with_the_process_is_aborted(hoarder, start, language):
    echo = start(language)
    hoard(hoarder)
    echo.kill()
    start(language)
    assert hoarder.next(hitless.Down).reason == hitless.CloseReason.PEER_ABORTED
