"""Open bugs in what `hitless exec` does at a program's end. docs/known-issues.md describes them."""

import pytest
from test_closes import await_waiting, leave_backlog


@pytest.mark.xfail(shows="it has taken the whole backlog")
def test_a_backlog_that_the_program_does_not_read_stays_with_the_pair(run, peer, port, aside):
    backlog = [bytes(60_000)] * 25
    leave_backlog(run, peer, port, backlog)
    await_waiting(aside, len(backlog))
    successor = run("door = listening(); select.select([door], [], []); say('offered'); time.sleep(100)")
    successor.await_saying("offered")
    successor.stop()
    assert f"unread_handed_over={len(backlog)}" not in successor.log(), "it has taken the whole backlog"
