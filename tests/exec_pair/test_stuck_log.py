"""The reader of standard error has stopped, as a stuck journal does."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Callable, Iterator

import pytest
from aside import Aside
from lab import BIN, TIMEOUT_S, Peer, eventually

ECHO = """
import os, socket, sys
door = socket.socket(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_SCTP)
door.bind(("", int(sys.argv[1]))); door.listen(); link = door.accept()[0]
while message := link.recv(100):
    %s
    link.send(message)
"""


class StuckLog:
    """A full pipe."""

    def __init__(self) -> None:
        self.reader, self.writer = os.pipe()
        os.set_blocking(self.writer, False)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(self.writer, b"\n" * 4096)
        os.set_blocking(self.writer, True)

    def as_journal(self) -> dict[str, str]:
        file = os.fstat(self.writer)
        return {"JOURNAL_STREAM": f"{file.st_dev}:{file.st_ino}"}

    def read_to_the_end(self) -> bytes:
        os.close(self.writer)
        with open(self.reader, "rb") as reader:
            return reader.read()


Start = Callable[..., subprocess.Popen[bytes]]


@pytest.fixture
def start(name: str, gateway: list[str], aside: Aside, port: int) -> Iterator[Start]:
    started: list[subprocess.Popen[bytes]] = []

    def one(log: StuckLog, text: str, **variables: str) -> subprocess.Popen[bytes]:
        options = ["-a", name, "--aside", aside.file, *gateway]
        command = [BIN / "hitless", "exec", *options, "--", sys.executable, "-S", "-c", text, port]
        environment = {key: value for key, value in os.environ.items() if key != "LD_PRELOAD"} | variables
        started.append(subprocess.Popen([*map(str, command)], stderr=log.writer, env=environment))
        return started[-1]

    yield one
    for each in started:
        each.kill()
        each.wait()


def test_a_twin_takes_over(start: Start, peer: Peer, port: int) -> None:
    first, association = start(StuckLog(), ECHO % "pass"), peer.connect(port)
    peer.send(association, b"first")
    peer.await_last(b"first")
    start(StuckLog(), ECHO % "pass")
    first.kill()
    peer.send(association, b"second")
    peer.await_last(b"second")


def test_the_sidecar_ends_and_its_output_comes_later_and_whole(start: Start, peer: Peer, port: int) -> None:
    log = StuckLog()
    program, association = start(log, ECHO % "os.write(2, b'#' * 100_000 + b'\\n')"), peer.connect(port)
    peer.send(association, b"first")
    peer.await_last(b"first")
    program.terminate()
    program.wait(TIMEOUT_S)
    lines = log.read_to_the_end().strip().splitlines()
    assert [line for line in lines if not line.startswith(b"hitless exec: ")] == [b"#" * 100_000]
    assert b"In all" in lines[-1]


def test_a_program_waits_for_no_journal_and_what_is_dropped_is_reported(start: Start, peer: Peer, port: int) -> None:
    log = StuckLog()
    text = (
        "import os; os.write(2, b'starting\\n')" + ECHO % "os.write(2, b'#' * 999_999 + b'\\n'); os.utime('/dev/null')"
    )
    start(log, text, **log.as_journal())
    association = peer.connect(port)
    for _ in range(10):
        peer.send(association, b"request")
    peer.await_messages(10)
    os.set_blocking(log.reader, False)
    output = bytearray()

    def has_reported() -> bool:
        with contextlib.suppress(BlockingIOError):
            while True:
                output.extend(os.read(log.reader, 1 << 20))
        return b"6000000 bytes of the program's log are missing" in output

    eventually(has_reported)
    assert output.count(b"#") == 4 * 999_999
