"""A program under `--one-way` that stores each message in turn."""

from lab import TIMEOUT_S, eventually
from test_closes import await_waiting, leave_backlog

COLLECTOR = """
ours = listening().accept()[0]
while message := ours.recv(100):
    message == b"%d\\n" and os.kill(os.getpid(), signal.SIGSEGV)
    os.write(1, message)
"""


def test_a_collector_that_dies_behind_a_backlog_leaves_all_that_it_has_not_read(run, peer, port, aside):
    backlog = [b"%d\n" % number for number in range(1000)]
    leave_backlog(run, peer, port, backlog)
    await_waiting(aside, len(backlog))
    first = run(COLLECTOR % 700, "--one-way")
    first.wait(TIMEOUT_S)
    second = run(COLLECTOR % -1, "--one-way")
    eventually(lambda: second.output().endswith(backlog[-1]))
    assert backlog.pop(700) in aside.payloads() + second.output().splitlines(keepends=True)
    assert (first.output() + second.output()).replace(b"700\n", b"") == b"".join(backlog)
