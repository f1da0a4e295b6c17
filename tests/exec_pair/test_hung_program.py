"""A program that hangs is replaced by its twin, if the application has `stuck_after_ms`."""

import tempfile
import time
from pathlib import Path

import lab as labs
import pytest
from test_commits import ECHO


@pytest.fixture(scope="module")
def lab():
    with tempfile.TemporaryDirectory(prefix="hitless-") as folder, pytest.MonkeyPatch.context() as patch:
        patch.setattr(labs, "_COMMON", labs._COMMON.replace('"app500" }', '"app500", stuck_after_ms = 2000 }', 1))
        own = labs.Lab(Path(folder))
        yield own
        for name in own.processes:
            own.kill(name)


@pytest.mark.parametrize("name", ["app500", "app501"], ids=["set", "default"])
def test_a_twin_replaces_a_program_that_hangs_only_if_it_is_told_when(run, peer, port, aside, name):
    """One that waits for its backend looks the same."""
    first = run(ECHO % "os.write(1, b'hanging\\n'); time.sleep(100)")
    association = peer.connect(port)
    peer.send(association, b"first")
    first.await_saying("hanging")
    twin = run(ECHO % "")
    peer.send(association, b"second")
    if name == "app501":
        time.sleep(3)
        assert "is the owner" not in twin.log()
        first.crash()
    twin.await_turn()
    assert (peer.await_messages(1), aside.await_payloads(1)) == ([b"second"], [b"first"])
