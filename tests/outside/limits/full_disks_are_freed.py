#!/usr/bin/env python3
"""A pair whose disks version 3.0.0 has filled gets out of that once it runs this version, with nothing lost.

    OLD=CHECKOUT full_disks_are_freed.py ROOT [--roll] [--control]

The pair of OLD stands still with both disks full. Both gateways are then killed and started with ROOT's
program, or with --roll one after the other. In the control they keep the old one, which exits with 1.
"""
import os
import sys
import time
from pathlib import Path
from lab import Lab, isolate, say, until

isolate()
AWAY = '[[application]]\nname = "away"\n[[listener]]\nport = 2905\napplication = "away"\nallow = ["10.65.0.0/16"]'
with Lab(
    sys.argv[1],
    crowds=2,
    disk="512M",
    ext4=True,
    listener=AWAY,
    disk_speed=(1, 35),
    gateway=os.environ["OLD"] + "/build/bin/hitless",
) as lab:
    live, held = lab.crowd.each()
    lab.app.set(echo=1), lab.crowd.set(open=2000)
    if until(lambda: lab.peers.stats()["up"] == 2000) is None:
        raise RuntimeError("the associations did not open")
    held.set(rate=52000)
    until(lambda: held.stats()["sent"] >= 512 * 0.2 * 2**20 / 314, 90), held.set(rate=0)
    until(lambda: held.stats()["queued"] == 0, 10)
    live.set(least=250, most=250, rate=30000, queue=100000), lab.app.set(least=250, most=250, rate=30000)
    if until(lambda: all(lab.status(host).get("wal") == "failed" for host in "ab"), 60, 0.2) is None:
        raise RuntimeError("the disks did not fill")
    live.set(rate=0), lab.app.set(rate=0), time.sleep(2)
    if "--control" not in sys.argv:
        lab.hitless = Path(sys.argv[1]).resolve() / "build/bin/hitless"
    if "--roll" in sys.argv:
        for host in lab.standby(), lab.primary():
            lab.kill(host), lab.start_gateway(host)
            say(host, "is back after", until(lambda: lab.status().get("standby"), 15))
    else:
        lab.kill("a"), lab.kill("b"), lab.start_gateway("a"), lab.start_gateway("b")
    took = until(lambda: all(lab.status(host).get("wal") == "complete" for host in "ab"), 60, 0.2)
    arrived = until(lambda: lab.app.stats()["received"] == live.stats()["sent"], 60 if took else 1, 0.2)
    waiting = {each["name"]: each["uncommitted"] for each in lab.status().get("applications", [])}
    say(
        f"both WALs are complete after {took} s; all messages had arrived after {arrived} s;",
        f"{waiting.get('away')} deliveries wait of {held.stats()['sent'] + 1000}",
    )
    lab.events(3)
    sys.exit(
        int(
            took is None
            or arrived is None
            or waiting["away"] != held.stats()["sent"] + 1000
            or lab.app.stats()["wrong"] > 0
        )
    )
