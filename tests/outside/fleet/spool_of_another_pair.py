#!/usr/bin/env python3
"""usage: spool_of_another_pair.py CHECKOUT [--control]

Machine a of p1 has a spool of p1, and is a spare for p2 that has never served it. The operator asks it for the spools
of p2, with p2's file, and imports them into p2.
In the control it has served p2 before, so the folder for that exists."""
import json
import time

from fleet_kit import CONTROL, Fleet, main, need, say, sh


def script():
    f = Fleet(pairs=2, spares=0, share=True, members=1).up()
    if CONTROL:
        sh("mkdir -p disk-1a/state/spare/p2")
    f.kill("app-p1")
    time.sleep(1)
    f.power_cut("1a", "1b")
    f.start("1a", "1b")
    need("protection", f.protected)
    f.run("1a", "spool list", pair="p2")
    export = f.run("1a", "spool export", pair="p2", show=False).stdout
    if export:
        f.run("1a", "mailbox import -a echo", pair="p2", stdin=export)
    payloads = [
        bytes.fromhex(line["payload"])
        for line in map(json.loads, f.run("2a", "mailbox export -a echo", show=False).stdout.splitlines())
        if "payload" in line
    ]
    say(f"the mailbox of p2 has {sum(payload.startswith(b'p1:') for payload in payloads)} messages of p1's peers")
    return '"type":"message"' in export


main(script)
