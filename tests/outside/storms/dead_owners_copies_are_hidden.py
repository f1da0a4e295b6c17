#!/usr/bin/python3
"""usage: dead_owners_copies_are_hidden.py CHECKOUT [--control]

A sole owner holds five notices back for the seal, and is killed. Once both machines are back, `mailbox list` and
`mailbox export` must have the pair's copies of them, or fail. With --control a successor attaches first."""

import sys
import time

sys.dont_write_bytecode = True
import kit  # noqa: E402


def script():
    site = kit.Site(kit.SETTINGS, top="threads = 1").up()
    application = [sys.executable, "-B", f"{kit.HERE}/storm_app.py", kit.ROOT, "app"]
    site.spawn("app", application)
    peer = kit.Peer()
    peer.deaf = True
    kit.send_all(peer, b"message", 5)
    time.sleep(3)
    site.power_cut("a", "b")
    peer.state = "ended"
    site.start("a")
    kit.need("the wait for b", lambda: site.status("a").get("spools_wait_for"))
    time.sleep(3)
    site.kill("app")
    site.start("b")
    kit.need("the seal", lambda: site.protected() and not site.status("a").get("spools_wait_for"))
    if kit.CONTROL:
        site.spawn("app", application)
    time.sleep(8)
    site.run("a", "mailbox list -a echo")
    before = site.run("a", "mailbox export -a echo")
    if not kit.CONTROL:
        site.spawn("app", application)
    kit.need("the copies", lambda: site.run("a", "mailbox export -a echo", show=False).stdout.count("held-") == 5)
    print(f"the export had {before.stdout.count('held-')} of 5 copies, and exited with {before.returncode}")
    return before.returncode == 0 and before.stdout.count("held-") < 5


kit.main(script)
