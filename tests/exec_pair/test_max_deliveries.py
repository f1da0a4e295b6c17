"""With `max_deliveries`, only a crash counts against the messages that wait."""

import tempfile
from pathlib import Path

import lab as labs
import pytest
from lab import TIMEOUT_S
from test_closes import await_waiting, leave_backlog
from test_commits import answers_of_a_successor


@pytest.fixture
def lab(monkeypatch):
    monkeypatch.setattr(labs, "_COMMON", labs._COMMON.replace("{ name =", "{ max_deliveries = 2, name ="))
    with tempfile.TemporaryDirectory(prefix="hitless-") as folder:
        own = labs.Lab(Path(folder))
        yield own
        for name in own.processes:
            own.kill(name)


def test_programs_that_exit_with_zero_have_no_message_set_aside_as_deadly(run, peer, port, aside):
    association = leave_backlog(run, peer, port, [b"unread"])
    await_waiting(aside, 1)
    for _ in range(6):
        assert run("door = listening(); select.select([door], [], []); os._exit(0)").wait(TIMEOUT_S) == 0
    assert (answers_of_a_successor(run, peer, association), aside.items()) == ([b"unread"], [])
