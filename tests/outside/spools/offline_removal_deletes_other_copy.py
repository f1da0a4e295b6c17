#!/usr/bin/python3
"""usage: offline_removal_deletes_other_copy.py CHECKOUT [--control]

b is cut off with 100 unread messages, and a takes one more. Both lose power. a boots, writes its spool, and is stopped.
The operator removes that spool, and is told that the other machine's copy stays. With --control nothing is removed."""

import sys
import time

sys.dont_write_bytecode = True
import kit  # noqa: E402


def script():
    site = kit.Site(kit.SETTINGS).up()
    kit.send_all(peer := kit.Peer(), b"message", 100)
    time.sleep(1)
    site.power_cut("b")
    kit.send_all(peer, b"later", 1)
    site.power_cut("a")
    peer.state = "ended"
    site.start("a")
    kit.need("a spool", lambda: site.primary() and [each for each in kit.spools(site) if each["state"] == "on-disk"])
    site.term("a")
    said = "" if kit.CONTROL else site.run("a", "spool remove --id " + kit.spools(site)[0]["id"]).stdout
    site.up()
    kit.start_app(site)
    time.sleep(5)
    got = len(kit.app_log("spooled"))
    print("the application gets", got, "and the disks have", [len(kit.spools(site, node)) for node in "ab"], "spools")
    return got < 100 and not kit.spools(site, "b") and (kit.CONTROL or "has of it stays." in said)


kit.main(script)
