"""What has exited with 0 has happened once, whichever machines die just after the answer."""

import shutil
import signal

from commands import Operator
from rig import eventually


def test_every_command_outlasts_the_primary_and_its_disk(make_site):
    operator = Operator(make_site())
    for command in operator.commands():
        primary = operator.primary()
        operator.run(*command.words, stdin=command.stdin)
        operator.cut_power(primary)
        shutil.rmtree(operator.site.folder / "site" / primary / "state")
        operator.boot(primary)
        assert eventually(command.times) == 1, command.words


def test_every_command_outlasts_both_gateways(make_site):
    operator = Operator(make_site())
    gateways = operator.site.a, operator.site.b
    for command in operator.commands():
        operator.run(*command.words, stdin=command.stdin)
        for gateway in gateways:
            gateway.process.send_signal(signal.SIGSTOP)
        for gateway in gateways:
            gateway.kill()
        operator.boot("a", "b")
        assert eventually(command.times) == 1, command.words
