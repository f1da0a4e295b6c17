#!/usr/bin/python3
"""usage: fed_sends_share_one_name.py CHECKOUT [--control]

Both machines of a pool lose power with 20 requests on their way to the backend. The switch returns, and the operator
exports the spool, imports it, removes it and feeds the requests back. The backend dies before it has them. They must
then be in the pool's list again. With --control the switch itself sends the 20 at that moment."""

import base64
import signal
import sys
import time

sys.dont_write_bytecode = True
import kit  # noqa: E402


def connect(site):
    kit.need("a backend", lambda: any(pool["accepts"] for node in "ab" for pool in site.status(node).get("pools", [])))
    time.sleep(2)
    peer = kit.Peer(6000)
    peer.send(b"hello")
    kit.need("the echo", lambda: peer.received)
    return peer


def script():
    site = kit.Site(kit.SETTINGS, init="--backends 192.0.2.11:2905")
    kit.start_backend(site)
    peer = connect(site.up())
    site.procs["h"].send_signal(signal.SIGSTOP)
    kit.send_all(peer, b"request", 20)
    time.sleep(0.3)
    site.power_cut("a", "b")
    peer.state = "ended"
    site.kill("h")
    kit.start_backend(site)
    peer, node = connect(site.up()), site.primary()

    export = site.run(node, "spool export --id " + kit.spools(site, node, "servers")[-1]["id"], show=False)
    requests = {base64.b64decode(line["payload"]) for line in kit.lines_of(export) if "payload" in line}
    if len(requests) != 20 or not kit.CONTROL and site.run(node, "mailbox import -a servers", export.stdout).returncode:
        raise kit.HarnessFailure("the spool was not imported")
    while spools := kit.spools(site, node):
        site.run(node, "spool remove --id " + spools[0]["id"], show=False)

    site.procs["h"].send_signal(signal.SIGSTOP)
    if kit.CONTROL:
        kit.send_all(peer, b"request", 20)
    else:
        site.run(node, "mailbox feed -a servers --all")
    site.kill("h")
    kit.need("the end of the switch's association", lambda: peer.state != "up", 60)
    time.sleep(2)
    site.run(node, "mailbox list -a servers")
    done = site.run(node, "mailbox export -a servers --retained", show=False)
    listed = {bytes.fromhex(line["payload"]) for line in kit.lines_of(done) if "payload" in line}
    print(f"mailbox export --retained -> exit {done.returncode}: {done.stdout.splitlines()[:1]}")
    lost = requests - listed - set(peer.received)
    print(len(lost), "of the 20 requests are neither answered nor in any list")
    return bool(lost)


kit.main(script)
