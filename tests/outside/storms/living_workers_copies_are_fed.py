#!/usr/bin/python3
"""usage: living_workers_copies_are_fed.py CHECKOUT [--control]

Ten answers are unconfirmed when both machines lose power, and only one returns at first. The worker lives, and holds
their notices back for the seal. The operator feeds what `hitless mailbox` lists. No send may then both reach the peer
and come back as failed. With --control the application is a sole owner."""

import json
import sys
import time

sys.dont_write_bytecode = True
import kit  # noqa: E402


def failed():
    notes = [json.loads(line) for line in open("app.jsonl") if line.endswith("\n")]
    return {each[0] for note in notes for each in note.get("failed", ())}


def script():
    site = kit.Site(kit.SETTINGS, top="threads = 1").up()
    mode = [] if kit.CONTROL else ["worker"]
    site.spawn("app", [sys.executable, "-B", f"{kit.HERE}/storm_app.py", kit.ROOT, "app", "spools", *mode])
    peer = kit.Peer()
    peer.deaf = True
    kit.send_all(peer, b"message", 10)
    time.sleep(3)
    site.power_cut("a", "b")
    peer.state = "ended"
    site.start("a")
    kit.need("the wait for b", lambda: site.status("a").get("spools_wait_for"))
    time.sleep(2)
    peer = kit.Peer()
    site.run("a", "mailbox list -a echo"), site.run("a", "mailbox feed -a echo --all")
    site.start("b")
    kit.wait(lambda: len(failed()) == 10, 15)
    both = failed() & {each.decode() for each in peer.received}
    print(f"{len(peer.received)} reached the peer, {len(failed())} came back as failed, {len(both)} did both")
    return bool(both)


kit.main(script)
