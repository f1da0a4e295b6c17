"""A program that stores each message in turn."""

from lab import BY_REST, TIMEOUT_S, eventually
from test_closes import await_waiting, leave_backlog

COLLECTOR = """
ours = listening().accept()[0]
while message := ours.recv(100):
    message == b"%d\\n" and os.kill(os.getpid(), signal.SIGSEGV)
    os.write(1, message)
"""
LAST = 'message == b"700\\n" and os.kill(os.getpid(), signal.SIGKILL)'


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


def test_under_rest_a_death_behind_a_backlog_sets_aside_only_what_was_in_hand(run, peer, port, aside):
    backlog = [b"%d\n" % number for number in range(1000)]
    leave_backlog(run, peer, port, backlog)
    await_waiting(aside, len(backlog))
    first = run(COLLECTOR.replace("os.write(1, message)", "os.write(1, message), " + LAST) % -1, *BY_REST)
    first.wait(TIMEOUT_S)
    second = run(COLLECTOR % -1, *BY_REST)
    eventually(lambda: second.output().endswith(backlog[-1]))
    assert first.output() + second.output() == b"".join(backlog)
    assert aside.payloads() in (backlog[700:701], backlog[699:701])
