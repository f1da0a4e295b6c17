#!/usr/bin/python3
"""usage: feed_reaches_another_peer.py CHECKOUT [--control]

Two switches dial a pool, each from its own address and from port 6000. The backend is paused, the east switch sends 20
requests, and both machines lose power. The west switch is the first to return. The operator exports the pool's spool,
imports it and feeds it back. The backend echoes. With --control the east switch returns first."""

import signal
import sys
import time

sys.dont_write_bytecode = True
import kit  # noqa: E402

EAST, WEST = "192.0.2.21", "192.0.2.22"


def dial(address):
    peer = kit.Peer(6000, home=address)
    time.sleep(1)
    return peer


def accepts(site):
    return any(pool["accepts"] for node in "ab" for pool in site.status(node).get("pools", []))


def script():
    site = kit.Site(kit.SETTINGS, init="--backends 192.0.2.11:2905")
    for address in EAST, WEST:
        kit.sh(f"ip address add {address}/24 dev peers0")
    kit.start_backend(site, ports=range(1024, 65280))
    site.up()
    kit.need("a backend", lambda: accepts(site))
    time.sleep(2)
    east = dial(EAST)
    east.send(b"hello")
    kit.need("the echo", lambda: east.received)
    site.procs["h"].send_signal(signal.SIGSTOP)
    kit.send_all(east, b"from east", 20)
    time.sleep(0.3)
    site.power_cut("a", "b")
    east.state = "ended"
    site.kill("h")
    kit.start_backend(site, ports=range(1024, 65280))
    site.up()
    node = site.primary()
    kit.need("a backend", lambda: accepts(site))
    time.sleep(2)

    peers = {address: dial(address) for address in ((EAST, WEST) if kit.CONTROL else (WEST, EAST))}
    export = site.run(node, "spool export --id " + kit.spools(site, node, "servers")[-1]["id"], show=False)
    if export.returncode or site.run(node, "mailbox import -a servers", export.stdout).returncode:
        raise kit.HarnessFailure("the spool was not imported")
    site.run(node, "mailbox list -a servers")
    site.run(node, "mailbox feed -a servers --all")
    time.sleep(2)
    answers = {address: sum(b"from east" in each for each in peer.received) for address, peer in peers.items()}
    print(f"of the answers to east's 20 requests, east gets {answers[EAST]} and west gets {answers[WEST]}")
    return answers[WEST] > 0 or answers[EAST] != 20


kit.main(script)
