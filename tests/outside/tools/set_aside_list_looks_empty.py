#!/usr/bin/python3
"""usage: set_aside_list_looks_empty.py CHECKOUT [--control]

Ten messages are set aside, and both machines lose power. The list is then in a spool, so `mailbox export --set-aside`
must give the ten, or fail. With --control the export is made without that option."""

import sys

sys.dont_write_bytecode = True
import kit  # noqa: E402


def script():
    site = kit.Site(kit.SETTINGS).up()
    kit.send_all(peer := kit.Peer(), b"message", 10)
    if site.run("a", "mailbox skip -a echo --name " + ",".join(kit.waiting_names(site))).returncode:
        raise kit.HarnessFailure("nothing was set aside")
    kit.blackout(site, peer)
    site.run("a", "mailbox list -a echo")
    done = site.run("a", "mailbox export -a echo" + ("" if kit.CONTROL else " --set-aside"))
    return done.returncode == 0 and sum("payload" in line for line in kit.lines_of(done)) < 10


kit.main(script)
