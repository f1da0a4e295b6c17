import subprocess
import sys
from pathlib import Path

import hitless
import pytest
from rig import BIN

ECHOES = {
    "c++": [BIN / "hitless-echo"],
    "c": [BIN / "hitless-echo-c"],
    "python": [sys.executable, "-B", Path(__file__).parents[2] / "examples/echo.py"],
}


@pytest.fixture
def start(folder, near):
    started = []

    def start_echo(language):
        started.append(subprocess.Popen([*ECHOES[language], "app", folder / "app.key", near.address]))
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
