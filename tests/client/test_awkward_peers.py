"""The programs that people will copy, as they are printed, against peers that are legal and inconvenient."""

import contextlib
import re
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import hitless
import pytest
from rig import BIN, TIMEOUT_S
from test_examples import COUNTERS, ECHOES, expect, send

_PAGES = {"readme": "README.md", "guide": "docs/applications/writing-an-application.md"}
_PROGRAMS = ECHOES | COUNTERS | {"m3ua": [BIN / "hitless-m3ua", "1"]}
_ALL = [*_PAGES, *_PROGRAMS]


def _snippet(page):
    return re.search(r"```python\n(.*?)```", (Path(__file__).parents[2] / _PAGES[page]).read_text(), re.S)[1]


@pytest.fixture
def start(folder, near):
    started = []

    def start_program(name):
        if name in _PAGES:
            ours = f'Client("app", ["{near.address}"], key_file="{folder}/app.key") as'
            command = [sys.executable, "-B", "-c", re.sub(r"Client\(.*\) as", ours, _snippet(name))]
        else:
            command = [*_PROGRAMS[name], "app", folder / "app.key", near.address]
        started.append(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        return started[-1]

    yield start_program
    for program in started:
        program.kill()
        program.wait()


def _beat(size):
    """An M3UA heartbeat, which every one of the programs answers."""
    return struct.pack(">BBHIHH", 1, 0, 0x0303, 12 + size, 9, (4 + size) % 2**16) + bytes(size)


def _await_answer(peer, association):
    asp_up = b"\x01\x00\x03\x01"
    while True:
        message = peer.next(hitless.Message)
        if message.association == association and not message.payload.startswith(asp_up):
            return message


@pytest.mark.parametrize("name", _ALL)
def test_it_outlives_peers_that_close_early_take_fewer_streams_or_send_the_most(dialler, start, name):
    healthy, narrow, large, closing = (dialler.dial(), dialler.dial(inbound_streams=2), dialler.dial(), dialler.dial())
    dialler.send(_beat(8), narrow, stream=2)
    dialler.send(_beat((1 << 20) - 12), large)
    dialler.send(_beat(8), closing)
    dialler.client.shutdown(closing)
    dialler.next(hitless.Down)
    program = start(name)
    for _ in range(2):
        dialler.send(_beat(8), healthy)
        _await_answer(dialler, healthy)
    assert program.poll() is None


@pytest.mark.parametrize("name", ["readme", *ECHOES])
def test_an_echo_does_not_abort_a_peer_whose_send_buffer_is_full_for_a_moment(dialler, start, name):
    start(name)
    association = dialler.dial()
    with ThreadPoolExecutor(1) as sender:
        for _ in range(8):
            sender.submit(dialler.send, bytes(1 << 20), association)
        dialler.next(hitless.Message)
        time.sleep(0.5)
        for _ in range(7):
            assert isinstance(dialler.next((hitless.Message, hitless.Down)), hitless.Message)


@pytest.mark.parametrize("name", ["readme", *ECHOES])
def test_an_echo_neither_loses_nor_repeats_at_a_polite_restart(peer, start, name):
    turns, batch = 4, 1000
    for turn in range(turns + 1):
        program = start(name)
        send(peer, range(turn * batch, (turn + 1) * batch))
        expect(peer, range(max((turn - 1) * batch + 1, 0), turn * batch + 1))
        if turn < turns:
            program.terminate()
            program.wait(TIMEOUT_S)
    expect(peer, range(turns * batch + 1, (turns + 1) * batch))


def _stop_reading(dialler, patience_s):
    """Sends until nothing more is taken, and reads no answer."""
    deaf = dialler.dial()
    with contextlib.suppress(hitless.QueueFull, hitless.NoAssociation):
        for _ in range(2000):
            dialler.client.send(hitless.Message(deaf, _beat(30_000)), patience_s)


def test_the_guide_begins_with_the_program_of_the_readme():
    assert _snippet("guide").startswith(_snippet("readme"))


@pytest.mark.parametrize("name", ["readme", "m3ua"])
def test_it_goes_on_for_others_when_one_peer_stops_reading(peer, dialler, start, name):
    start(name)
    peer.send(_beat(8))
    _await_answer(peer, peer.association)
    _stop_reading(dialler, patience_s=1)
    peer.send(_beat(8))
    _await_answer(peer, peer.association)
