#!/usr/bin/python3
"""A pool is added to both files, and each machine is reloaded, as proxy.md says. Nothing fails.
The primary's reload comes first, and a peer dials before the standby's. With --control the standby's comes first.
Both must succeed, and the pair be redundant.

With the argument `back`, a pool that has a peer is removed by mistake, on the standby, and then put back.
Its --control waits until the peer has gone."""
import sys
import time

sys.dont_write_bytecode = True
from kit import ARGS, CONTROL, Peer, Site, Traffic, main, need, start_backend, wait  # noqa: E402

POOL = '[pool.new]\nbackends = ["192.0.2.11:2905"]\n[[listener]]\nport = 3000\ntransport = "udp"\npool = "new"\n'


def begin(pool):
    site = Site()
    start_backend(site, ports=range(7000, 7004))
    site.edit("ab", lambda text: text + pool)
    site.up()
    Traffic(site, count=2, rate=20)
    primary = site.primary()
    return site, primary, "ab".replace(primary, "")


def add():
    site, primary, standby = begin("")
    site.edit("ab", lambda text: text + POOL)
    first, second = (standby, primary) if CONTROL else (primary, standby)
    need("the first reload", lambda: site.run(first, "reload").returncode == 0, 0)
    time.sleep(2)
    if not CONTROL:
        Peer(7000, 3000).send(b"hello")
    for _ in range(4):
        if site.run(second, "reload").returncode == 0:
            break
        time.sleep(3)
    if CONTROL:
        Peer(7000, 3000).send(b"hello")
    is_redundant = wait(site.protected, 5)
    site.run(primary, "status")
    return not is_redundant


def put_back():
    site, primary, standby = begin(POOL)
    time.sleep(3)
    peer = Peer(7000, 3000)
    peer.send(b"hello")
    need("an echo", lambda: peer.received)
    site.edit("ab", lambda text: text.replace(POOL, ""))
    need("a reload", lambda: site.run(standby, "reload").returncode == 0, 0)
    if CONTROL:
        peer.abort()
    time.sleep(3)
    site.edit("ab", lambda text: text + POOL)
    codes = [site.run(node, "reload").returncode for node in (standby, primary)]
    wait(site.protected, 5)
    site.run(primary, "status")
    return any(codes)


main(put_back if "back" in ARGS else add)
