#!/usr/bin/env python3
"""While the standby loses three in four of one peer's packets, the pair must not return to "protected".

    lossy_way_is_called_sound.py ROOT [--control]

There are twelve peers. The verdict is read for a minute after it first says UNPROTECTED. In the control all of that
peer's packets are lost.
"""
import sys
import time
from lab import Lab, isolate, say, shell, until

isolate()
with Lab(sys.argv[1], hosts=12, ip=True, disk="2G") as lab:
    lab.open(60), lab.peers.set(rate=500), lab.app.set(rate=500), time.sleep(5)
    if until(lambda: lab.status().get("protected"), 20) is None or lab.primary() != "a":
        raise RuntimeError("the pair was not sound")
    share = "" if "--control" in sys.argv else "numgen random mod 4 != 0"
    shell(
        "ip netns exec b nft 'add table inet wall; add chain inet wall in { type filter hook input priority 0; };"
        f" add rule inet wall in iifname peers0 ip saddr 10.64.0.3 {share} drop'"
    )
    noticed = until(lambda: lab.status("a").get("redundant") is False, 40)
    say(f"UNPROTECTED after {noticed} s")
    spells, seconds, was, before = 0, 0.0, False, time.monotonic()
    for _ in range(1200):
        time.sleep(0.05)
        is_protected, now = bool(lab.status("a").get("protected")), time.monotonic()
        spells, seconds = spells + (is_protected and not was), seconds + is_protected * (now - before)
        was, before = is_protected, now
    say(f"it was called protected again {spells} times, for {seconds:.1f} s in all")
    sys.exit(int(spells > 0 or noticed is None))
