#!/usr/bin/python3
"""usage: OLD=CHECKOUT_OF_3.0.0 mailbox_fails_mid_upgrade.py CHECKOUT [--control]

The standby has been upgraded, and the primary not yet. `mailbox list` on the standby must work, or say what to do.
With --control both have the new version."""

import os
import sys

sys.dont_write_bytecode = True
import kit  # noqa: E402


def script():
    site = kit.Site(kit.SETTINGS, program=kit.HITLESS if kit.CONTROL else os.environ["OLD"] + "/build/bin/hitless").up()
    site.term("b")
    site.program["b"] = kit.HITLESS
    site.start("b")
    kit.need("protection", site.protected)
    done = site.run("b", "mailbox list -a echo")
    return done.returncode != 0 and "primary" not in done.stderr


kit.main(script)
