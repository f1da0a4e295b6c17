#!/usr/bin/python3
"""usage: old_write_error.py CHECKOUT [--control] [fs=ext4|xfs]

The disk of a single gateway fails the writes of one sync, and is sound from then on. The gateway is restarted with
SIGTERM before its WAL has begun anew. The control waits 3 s before the restart."""
from pathlib import Path

import signal
import time

from kit import CONTROL, OPT, Site, forget, main, need, read_all, say, sector_of, send_backlog
from site_kit import notices


def script():
    with Site("a", fs=OPT.get("fs", "ext4")) as site:
        site.up()
        time.sleep(2)
        peers, sacked = send_backlog(site, count=100)
        for path in Path("disk-a/state").glob("*.wal"):
            if b"-99|" in path.read_bytes():
                forget(path)
                for at in range(0, path.stat().st_size, 4096):
                    site.ctl("a", f"unwritable {sector_of(path, at)}")
        peers[0].send(b"one more|")
        need("the failure", lambda: "wal_failed" in site.log("a"), 5)
        time.sleep(0.1)
        site.ctl("a", "good")
        time.sleep(3 * CONTROL)
        site.kill("a", number=signal.SIGTERM)
        site.on("a")
        missing, events = read_all(site, sacked)
        for peer in peers:
            peer.send(b"afterwards|")
        need("an answer", lambda: all(peer.idle() or peer.state != "up" for peer in peers))
        ended = sum(peer.state != "up" for peer in peers)
        print(*(line for line in site.log("a").splitlines() if " wal_" in line or "lineage" in line), sep="\n")
        print(*notices(events), sep="\n")
        say(f"END {len(missing)} of {len(sacked)} SACKed messages never came, and {ended} of 4 associations ended")
        return bool(missing or ended)


main(script)
