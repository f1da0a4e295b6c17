#!/usr/bin/python3
"""A pair with a pool is half upgraded: OLD names a built checkout of a88c4fc7, which the standby runs. The only peer
goes silent for 8 s, to both machines alike, and the backend stays well. Neither machine may be blamed, and the role
must not move. With --control both machines run CHECKOUT.
With the argument `swapped` the primary is the old one."""
import os
import sys
import time

sys.dont_write_bytecode = True
from kit import ARGS, CONTROL, Peer, Site, main, need, sh, start_backend  # noqa: E402


def script():
    old = os.environ["OLD"] + "/build/bin/hitless"
    site = Site(init="--backends 192.0.2.11:2905", program=old)
    new = os.path.abspath(sys.argv[1]) + "/build/bin/hitless"
    site.program.update({"a": new, "b": new} if CONTROL else {"b" if "swapped" in ARGS else "a": new})
    start_backend(site)
    site.up()
    if site.primary() != "a":
        site.run("a", "switchover")
    time.sleep(3)
    peer = Peer(6000)
    peer.send(b"hello")
    need("an echo", lambda: peer.received)
    need("protection", lambda: site.status("a").get("protected") and site.primary() == "a")
    time.sleep(2)
    sh("nft 'table ip t { chain c { type filter hook input priority 0; udp sport 9899 drop; }; }'")
    seen = []
    for _ in range(80):
        time.sleep(0.1)
        status = site.status(site.primary() or "a")
        state = status.get("node"), status.get("epoch"), status.get("verdict"), status.get("why_unprotected")
        if seen[-1:] != [state]:
            seen.append(state)
            print("  ", *state)
    return any(node != "a" or verdict == "unprotected" for node, _, verdict, _ in seen)


main(script)
