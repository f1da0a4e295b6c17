#!/usr/bin/python3
"""usage: unreadable_sector_in_a_spool.py CHECKOUT [--control] [--pair] [--running] [--passing]
       [fs=ext4|xfs|ext4-small-pages] [at=BYTES]

A boot leaves 3,000 SACKed messages in a spool. One sector of that file then fails its reads, as a worn disk's does,
and the gateway is restarted with SIGTERM (not with --running).
The control zeroes the same sector instead. With --pair, the mate had failed earlier, and returns after the damage.
With --passing, the sector can be read again a second later, before the application attaches."""
from pathlib import Path

import signal
import sys
import time

from kit import OPT, Site, main, need, read_all, say, send_backlog, spoil
from site_kit import notices

NODES = "ab" if "--pair" in sys.argv else "a"


def script():
    timers = "[failover]\nsuspect_after_ms = 200\ncold_start_after_ms = 3000" * (len(NODES) > 1)
    with Site(NODES, extra=timers, fs=OPT.get("fs", "ext4-small-pages")) as site:
        site.up()
        node = site.primary()
        mate = NODES.replace(node, "")
        site.off(*mate)
        need("a lone primary", lambda: not site.status(node).get("standby"))
        peers, sacked = send_backlog(site, to=node)
        site.off(node, lands=0)
        site.on(node)
        need("the spool", lambda: "3000 messages and 0 sends, is on the disk" in site.log(node))
        time.sleep(2)  # The WAL goes.
        spool = max(Path(f"disk-{node}/state/spool").glob("*.spool"), key=lambda path: path.stat().st_size)
        spoil(site, node, spool, int(OPT.get("at", 301_056)))
        if "--running" not in sys.argv:
            site.kill(node, number=signal.SIGTERM)
            site.on(node)
        if "--passing" in sys.argv:
            time.sleep(1)
            site.ctl(node, "good")
        site.on(*mate)
        missing, events = read_all(site, sacked)
        print(*(line for line in site.log(node).splitlines() if "spool_" in line), *notices(events), sep="\n")
        print("left on the disk:", [path.name for path in spool.parent.iterdir()])
        say(f"END {len(missing)} of {len(sacked)} SACKed messages never came")
        return bool(missing)


main(script)
