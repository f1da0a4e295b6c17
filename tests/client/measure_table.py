"""How long it takes to fill the table, to resume with it and to empty it, through each language.

    HITLESS_BIN=build/bin PYTHONPATH=build/lib unshare --net --pid --kill-child python3 tests/client/measure_table.py
"""

import itertools
import os
import random
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import hitless
from rig import BIN, Gateway, make_credentials

# Entries, bytes in a value, entries in a commit.
_INPUTS = (1, 16, 1), (1000, 16, 1), (1_000_000, 16, 1000), (1_000_000, 256, 1000), (256, 2**20, 1)


def _resume(socket: Path) -> tuple[hitless.Client, hitless.Resumed]:
    client = hitless.Client("app", [socket], auto_commit=False)
    while not isinstance(event := client.receive(limit=1)[0], hitless.Resumed):
        pass
    return client, event


def _through_python(socket: Path, entries: int, size: int, per_commit: int) -> Iterator[float]:
    names = [(1, key.to_bytes(8, "little")) for key in range(entries)]

    def change_all(value: bytes | None) -> float:
        start = time.monotonic()
        for first in range(0, entries, per_commit):
            end = first + per_commit
            client.commit(changes=dict.fromkeys(names[first:end], value), timeout=None)
        client.finish()
        return time.monotonic() - start

    client, _ = _resume(socket)
    yield change_all(b"v" * size)
    start = time.monotonic()
    client.close()
    client, resumed = _resume(socket)
    yield time.monotonic() - start
    assert resumed.table == dict.fromkeys(names, b"v" * size)
    random.shuffle(names)
    yield change_all(None)
    client.close()


def measure(language: str, socket: Path, entries: int, size: int, per_commit: int) -> list[float]:
    if language == "python":
        return list(_through_python(socket, entries, size, per_commit))
    command = map(str, (BIN.parent / "test-bin/table_timing", language, socket, entries, size, per_commit))
    return [float(word) for word in subprocess.check_output(list(command)).split()]


def main(folder: Path) -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    make_credentials(folder)
    os.environ["HITLESS_PAIR"] = "near"
    gateway = Gateway(
        folder, "near", "127.0.0.1", 'listener = [{ port = 7, application = "app" }]\nlog_level = "warning"'
    )
    for shape, language in itertools.product(_INPUTS, ("c++", "c", "python")):
        times = (1000 * seconds for seconds in measure(language, gateway.socket, *shape))
        print(
            "{:>7} x {:>7} B, {:>4} a commit, {:6}: put {:8.1f} ms, resume {:7.1f} ms, delete {:7.1f} ms".format(
                *shape, language, *times
            ),
            flush=True,
        )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch))
