"""What has exited with 0 has happened once, though the primary was cut off. What has failed can be given again."""

import contextlib
import signal
import subprocess

from commands import Operator
from rig import await_protection, eventually


def test_a_hand_over_that_only_the_primary_knows_of_is_not_confirmed(site):
    site.start_application("echo", "site/application/echo.key")
    site.a.ask("switchover", "--to", "a")
    await_protection(site.a, site.b)
    eventually(
        lambda: [(each["attached"], each["connections"]) for each in site.a.status()["applications"]] == [(True, 2)]
    )
    for process in site.arbiter, site.b.process:
        process.send_signal(signal.SIGSTOP)
    assert site.a.ask("hand-over", "--application", "echo", expect=None)["result"] != "done"


def test_no_command_is_confirmed_by_a_primary_that_is_cut_off(make_site):
    operator = Operator(make_site())
    for command in operator.commands():
        primary = operator.primary()
        successor = getattr(operator.site, "ab".replace(primary, ""))
        operator.unplug(primary)
        process = operator.begin(primary, command.words, command.stdin)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(3)
        eventually(lambda: successor.get("/primary")[0] == 200)
        operator.plug(primary)
        process.wait(60)
        operator.await_protection()
        if process.returncode != 0:
            operator.run(*command.words, stdin=command.stdin, expect=None)
        assert command.times() == 1, command.words
