#!/usr/bin/python3
"""usage: spool_calls_doubts_finished.py CHECKOUT [--control] [--files]

A pool's backend dies, and `mailbox export` lists the 100 messages that it had acknowledged as `no_receipt`. Then both
machines lose power. The operator exports the spools that `mailbox export` names, removes them, and exports the mailbox.
The 100 must still be in doubt. With --files they are 15,000, so that the older copies have moved to the disks.
With --control a program under `hitless exec` dies in the backend's place."""

import collections
import sys
import time

sys.dont_write_bytecode = True
import kit  # noqa: E402

COUNT, SIZE = (15000, 1200) if "--files" in kit.ARGS else (100, 20)


def reasons_in(done):
    return {line["name"]: line["reason"] for line in kit.lines_of(done) if "reason" in line}


def script():
    site = kit.Site(kit.SETTINGS, init="" if kit.CONTROL else "--backends 192.0.2.11:2905 --application echo")
    site.up()
    if kit.CONTROL:
        kit.start_exec(site, kit.ROOT, name="h")
    else:
        kit.start_backend(site)
        kit.need("a backend", lambda: any(pool["accepts"] for pool in site.status(site.primary())["pools"]))
    time.sleep(2)
    peer = kit.Peer(6000)
    for number in range(COUNT):
        peer.send((b"message %d" % number).ljust(SIZE))
    kit.need("the echoes", lambda: len(peer.received) == COUNT, 90)
    time.sleep(1)
    site.kill("h")
    peer.send(b"last")
    time.sleep(8)
    before = reasons_in(site.run("a", "mailbox export -a echo", show=False))
    in_doubt = {name for name, reason in before.items() if reason == "no_receipt"}
    if len(in_doubt) < COUNT * 2 // 3:  # A pool makes no copies while the disks lag.
        raise kit.HarnessFailure(f"only {len(in_doubt)} are in doubt")

    kit.blackout(site, peer)
    node, after = site.primary(), {}
    for spool in kit.spools(site, node):
        after |= reasons_in(site.run(node, "spool export --id " + spool["id"], show=False))
    while spools := kit.spools(site, node):
        site.run(node, "spool remove --id " + spools[0]["id"], show=False)
    done = site.run(node, "mailbox export -a echo", show=False)
    print(f"mailbox export -> exit {done.returncode}: {done.stdout.splitlines()[:1]} {done.stderr}")
    after |= reasons_in(done)
    fates = collections.Counter(after.get(name, "not listed") for name in in_doubt)
    print(f"the {len(in_doubt)} that were in doubt are now:", dict(fates))
    return fates["no_receipt"] < len(in_doubt)


kit.main(script)
