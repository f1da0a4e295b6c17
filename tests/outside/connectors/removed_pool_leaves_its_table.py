#!/usr/bin/env python3
"""A pool leaves both files, by a reload, and ends. Nothing is set aside, and its copies are dropped. The pair must then
not say that messages are left open, and a new application of its name must begin fresh. In the control the pool had
another name."""

import time
from pathlib import Path

import kit
from kit import hitless

POOL = '[pool.servers]\nbackends = ["192.0.2.11:5000"]\n[[listener]]\nport = 5000\npool = "servers"\n'


def case(site):
    def reload(edit):
        for node in "ba":
            path = Path(f"{node}.toml")
            path.write_text(edit(path.read_text()))
            site.command("reload", node=node, check=True)
        time.sleep(10)

    site.single("q", 11)
    site.pair(POOL.replace("servers", "others") if kit.CONTROL else POOL)
    backend, peer = kit.End("q"), kit.End()
    backend.listen()
    peer.send(peer.connect(), b"hello")
    kit.wait(backend.got)
    reload(lambda text: text[: text.index("[pool.")])
    shows = False
    if not kit.CONTROL:
        site.command("mailbox", "drop", "-a", "servers", "--retained", check=True)
        listed = site.command("mailbox", "list", "-a", "servers")
        print("mailbox list:", listed.returncode, (listed.stdout + listed.stderr).strip())
        print("mailbox export has", len(site.export(application="servers")))
        print(*(each for each in site.command("status").stdout.splitlines() if "servers" in each), sep="\n")
        shows = listed.returncode != 0
    reload(lambda text: text.replace('"app2"', '"servers"'))
    sockets = [Path(f"{each}/run/application.sock").resolve() for each in "ab"]
    client = hitless.Client("servers", sockets, pair="lab")
    resumed = kit.wait(lambda: [each for each in client.receive(0.1) if isinstance(each, hitless.Resumed)])[0]
    print("The new application is given", resumed)
    return shows or resumed.checkpoint or resumed.table


kit.main(case)
