#!/usr/bin/python3
"""usage: sack_waits_for_the_flush.py CHECKOUT single|pair

The disks take each write, but flush none for a second. No message may be SACKed meanwhile. A power cut cannot show
that: a direct write is on a loop device at once, where a real disk would have it in a volatile cache."""

import sys
import time
from pathlib import Path

from site_kit import Peer, Site, main, need, sh


def script() -> bool:
    site = Site("a" if sys.argv[2] == "single" else "ab", extra="[failover]\nsuspect_after_ms = 200")
    sh(f"g++ -shared -fPIC -o held.so {Path(sys.argv[0]).with_name('held_flush.cc')}")
    site.prefix |= {node: ["env", f"LD_PRELOAD={site.folder}/held.so"] for node in site.nodes}
    site.up()
    peer = Peer()
    peer.send(b"before")
    need("the first SACK", peer.idle)
    Path("hold").touch()
    peer.send(b"meanwhile")
    time.sleep(1)
    is_early = b"meanwhile" in peer.sacked
    Path("hold").unlink()
    need("the second SACK", peer.idle)
    return is_early


main(script)
