#!/usr/bin/python3
"""usage: unreadable_sector_in_an_unused_file.py CHECKOUT [--control] [--pair] [fs=ext4|xfs|ext4-small-pages] [at=BYTES]

One sector fails its reads in a file of the WAL's stock, which holds nothing. The gateway is restarted with SIGTERM.
The control zeroes the same sector instead. With --pair, it is a primary whose mate is off."""
from pathlib import Path

import signal
import sys
import time

from kit import OPT, Site, main, need, read_all, say, send_backlog, spoil
from site_kit import notices

NODES = "ab" if "--pair" in sys.argv else "a"


def script():
    timers = "[failover]\nsuspect_after_ms = 200" * (len(NODES) > 1)
    with Site(NODES, extra=timers, fs=OPT.get("fs", "ext4-small-pages")) as site:
        site.up()
        node = site.primary()
        mate = NODES.replace(node, "")
        site.off(*mate)
        need("a lone primary", lambda: not site.status(node).get("standby"))
        peers, sacked = send_backlog(site, count=100, to=node)
        time.sleep(2)
        site.kill(node, number=signal.SIGTERM)
        files = Path(f"disk-{node}/state").glob("*.wal")
        unused = [path for path in files if path.stat().st_size == 4 << 20 and path.read_bytes()[:8] == bytes(8)]
        spoil(site, node, unused[0], int(OPT.get("at", 0)))
        site.on(node)
        need("the restart", site.primary)
        site.on(*mate)
        missing, events = read_all(site, sacked)
        for peer in peers:
            peer.send(b"afterwards|")
        need("an answer", lambda: all(peer.idle() or peer.state != "up" for peer in peers))
        ended = sum(peer.state != "up" for peer in peers)
        print(*(line for line in site.log(node).splitlines() if " wal_" in line or "lineage" in line), sep="\n")
        print(*notices(events), sep="\n")
        say(f"END {len(missing)} of {len(sacked)} SACKed messages never came, and {ended} of 4 associations ended")
        return bool(missing or ended)


main(script)
