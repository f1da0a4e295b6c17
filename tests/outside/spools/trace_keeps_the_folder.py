#!/usr/bin/python3
"""usage: trace_keeps_the_folder.py CHECKOUT [--control]

A spare replaces machine a, which returns and has no spool. The operator stops it and runs `hitless clean`, to give it
to another pair. The folder must no longer belong to the first. With --control its disk was emptied meanwhile."""

import os
import sys
import time

sys.dont_write_bytecode = True
import kit  # noqa: E402


def script():
    site = kit.Site(kit.SETTINGS, init="--spares link0,mgmt0")
    kit.add_spare(site)
    site.up()
    kit.start_spare(site)
    kit.send_all(kit.Peer(), b"message", 10)
    site.power_cut("a")
    kit.need("the spare", lambda: site.protected("bs"), 40)
    if kit.CONTROL:
        kit.sh("rm -r disk-a/state")
    site.start("a")
    time.sleep(6)
    kit.need("an empty list", lambda: not kit.spools(site))
    site.term("a")
    site.run("a", "clean")
    return os.path.exists("disk-a/state/pair")


kit.main(script)
