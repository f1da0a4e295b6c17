#!/usr/bin/python3
"""usage: unreadable_sector_in_the_wal.py CHECKOUT [--control] [--pair] [fs=ext4|xfs|ext4-small-pages]

A single gateway holds 3,000 SACKed messages. One sector of its WAL fails its reads, and it is restarted with SIGTERM.
The control zeroes the same sector instead. With --pair, it is a primary whose mate is off.
It needs a file system whose page cache has large folios: XFS, or ext4 on a recent kernel."""
from pathlib import Path

import signal
import sys

from kit import OPT, Site, main, need, read_all, say, send_backlog, spoil
from site_kit import notices

NODES = "ab" if "--pair" in sys.argv else "a"


def script():
    timers = "[failover]\nsuspect_after_ms = 200" * (len(NODES) > 1)
    with Site(NODES, extra=timers, fs=OPT.get("fs", "xfs")) as site:
        site.up()
        node = site.primary()
        mate = NODES.replace(node, "")
        site.off(*mate)
        need("a lone primary", lambda: not site.status(node).get("standby"))
        peers, sacked = send_backlog(site, to=node)
        site.kill(node, number=signal.SIGTERM)
        files = {path: path.read_bytes() for path in Path(f"disk-{node}/state").glob("*.wal")}
        path = max(files, key=lambda path: files[path].count(b"|."))
        spoil(site, node, path, files[path].rindex(b"|.") * 3 // 4 // 512 * 512)
        site.on(node)
        need("the restart", site.primary)
        site.on(*mate)
        missing, events = read_all(site, sacked)
        for peer in peers:
            peer.send(b"afterwards|")
        ended = len(peers) - sum(
            bool(need("an answer", lambda: peer.idle() or peer.state != "up")) and peer.state == "up" for peer in peers
        )
        print(
            *(line for line in site.log(node).splitlines() if " wal_" in line or "lineage" in line),
            *notices(events),
            sep="\n",
        )
        say(
            f"END {len(missing)} of {len(sacked)} SACKed messages never came, "
            f"and {ended} of {len(peers)} associations ended"
        )
        return bool(missing or ended)


main(script)
