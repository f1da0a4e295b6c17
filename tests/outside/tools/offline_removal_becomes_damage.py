#!/usr/bin/python3
"""usage: offline_removal_becomes_damage.py CHECKOUT [--control]

After a blackout the operator stops both gateways, and exports and removes the spools on each machine. Nothing is lost,
so the application must not be told of damage. With --control the gateways run during the removal."""

import sys
import time

sys.dont_write_bytecode = True
import kit  # noqa: E402


def script():
    site = kit.Site(kit.SETTINGS).up()
    kit.send_all(peer := kit.Peer(), b"message", 10)
    kit.blackout(site, peer)
    if not kit.CONTROL:
        site.term("a", "b")
    for node in "ab":
        site.run(node, f"spool export --write {node}.jsonl")
        while spools := kit.spools(site, node):
            if site.run(node, "spool remove --id " + spools[0]["id"]).returncode:
                return False
    if kit.CONTROL:
        site.term("a", "b")
    site.up()
    kit.start_app(site)
    time.sleep(5)
    print([line["event"] for line in kit.app_log("Spooled")])
    return bool(kit.app_log("spool_damaged"))


kit.main(script)
