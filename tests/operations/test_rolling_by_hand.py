"""The manual's steps for an upgrade, with no pause between the two machines."""

from commands import Operator
from rig import eventually


def test_drain_follows_a_return_at_once(make_site):
    operator = Operator(make_site(steering="adoption"))
    for name in "abababab":
        gateway = getattr(operator.site, name)
        operator.run("drain", node=name)
        gateway.process.terminate()
        gateway.process.wait(30)
        gateway.process = gateway.host.start("hitless", "run", gateway.config)
        eventually(lambda: gateway.host.run("hitless", "status", gateway.config).returncode in (0, 4), 30)
