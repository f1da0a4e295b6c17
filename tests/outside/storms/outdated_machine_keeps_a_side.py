#!/usr/bin/python3
"""usage: OLD=CHECKOUT_OF_3.0.0 outdated_machine_keeps_a_side.py CHECKOUT [--control]

Machine b dies, a spare replaces it, and the pair is upgraded. Then b is repaired, and idles as a spare, with 3.0.0.
The first spare dies, and an upgraded one starts 7 s later. The pair must become protected again.
With --control, b returns upgraded."""

import os
import sys
import time

sys.dont_write_bytecode = True
import kit  # noqa: E402


def script():
    old = os.environ["OLD"] + "/build/bin/hitless"
    site = kit.Site(kit.SETTINGS, top="threads = 1", init="--spares link0,mgmt0", program=old)
    for node in "ab":
        site.edit(node, lambda text: text.replace("[spares]\n", f'[spares]\nname = "m{node}"\n'))
    kit.add_spare(site, "s", 21), kit.add_spare(site, "t", 22)
    site.program.update(s=kit.HITLESS, t=kit.HITLESS)
    site.up()
    kit.start_spare(site, "s")
    kit.Peer()
    site.power_cut("b")
    kit.need("a spare", lambda: site.protected("as"), 40)
    site.program["a"] = kit.HITLESS
    site.run("a", "drain"), site.term("a"), site.start("a")
    kit.need("the upgrade", lambda: site.protected("as") and "format_raised" in site.log("s"), 40)

    site.program["b"] = kit.HITLESS if kit.CONTROL else old
    site.start("b")
    kit.need("an idle b", lambda: "spare_idle" in site.log("b"))
    time.sleep(2)
    site.power_cut("s")
    time.sleep(7)
    kit.start_spare(site, "t")
    is_protected = kit.wait(lambda: site.protected("at") or site.protected("ab"), 45)
    site.run("a", "status")
    return not is_protected


kit.main(script)
