"""A spool that the disk has refused."""

import base64
import json

from commands import Operator
from rig import eventually


def test_a_spool_in_memory_can_be_exported(make_site):
    operator = Operator(make_site())
    gateway = operator.site.a
    operator.make_wait("one")
    operator.cut_power("a", "b")
    gateway.config.write_text(
        gateway.config.read_text().replace("[failover]", "[failover]\ncold_start_after_ms = 2500")
    )
    spools = gateway.config.parent / "state/spool"
    spools.mkdir(exist_ok=True)
    script = f"mount -t tmpfs -o ro tmpfs {spools} && exec hitless run {gateway.config}"
    gateway.host.start("unshare", "--mount", "sh", "-c", script)
    eventually(lambda: [each["state"] for each in gateway.status().get("spools", [])] == ["in-memory"], 30)
    exported = operator.run("spool", "export", "--id", operator.spools("a")[0])
    assert exported == operator.run("spool", "export")
    heading, message = (json.loads(each) for each in exported.splitlines() if not each.startswith("Spool "))
    assert (heading["messages"], base64.b64decode(message["payload"])) == (1, b"one")
