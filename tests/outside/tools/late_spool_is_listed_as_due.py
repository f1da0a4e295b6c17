#!/usr/bin/python3
"""usage: late_spool_is_listed_as_due.py CHECKOUT [--control]

The standby fails, and then the primary, which is given up. It returns with a later copy, which no application gets.
`spool list --json` must call that spool `late`. With --control the same is asked of `status --json`."""

import json
import sys
import time

sys.dont_write_bytecode = True
import kit  # noqa: E402


def script():
    site = kit.Site(kit.SETTINGS).up()
    kit.send_all(peer := kit.Peer(), b"early", 10)
    site.power_cut("b")
    kit.send_all(peer, b"later", 10)
    site.power_cut("a")
    peer.state = "ended"
    site.start("b")
    kit.need("a waiting spool", lambda: site.status("b").get("spools_wait_for"))
    site.run("b", "spool give-up a")
    site.start("a")
    kit.need("the alarm", lambda: "spool_late" in site.log("b"))
    time.sleep(2)
    site.run("b", "spool list")
    spools = json.loads(site.run("b", "status --json", show=False).stdout)["spools"]
    late = [each["late"] for each in (spools if kit.CONTROL else kit.spools(site, "b")) if each["messages"] == 20]
    if not late:
        raise kit.HarnessFailure("the later copy is not listed")
    print("the later copy has late =", late)
    return not all(late)


kit.main(script)
