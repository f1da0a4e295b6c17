#!/usr/bin/python3
"""usage: auto_commit_loses_late_notices.py CHECKOUT [--control] [memory]

Ten accepted sends are unconfirmed at a blackout, and one machine is late. The owner, with `auto_commit`, takes their
late notices and is killed before its next Receive. Each send must then be with the successor, in the list or in a
spool. With `memory`, `wal.always` is off. With --control it commits by itself."""

import json
import os
import sys
import time

sys.dont_write_bytecode = True
import kit  # noqa: E402

APPLICATION = """
import json, sys, time
sys.path.insert(0, sys.argv[1] + "/build/lib")
import hitless
record = open(sys.argv[2] + ".jsonl", "a", buffering=1)
client = hitless.Client(
    "echo", ["203.0.113.1", "203.0.113.2"], key_file="site/application/echo.key", auto_commit="auto" in sys.argv,
)
def note(kind, events):
    for each in events:
        if isinstance(each, hitless.SendFailed):
            print(json.dumps([kind, each.message.payload.decode(), each.sequence]), file=record)
while True:
    events = list(client.receive(timeout=0.1))
    events and print([type(each).__name__ for each in events], flush=True)
    if sys.argv[2] == "first" and any(isinstance(each, hitless.SendFailed) for each in events):
        note("in hand", events)
        time.sleep(1000)
    note("dealt with", events)
    try:
        answers = [hitless.Message(m.association, m.payload) for m in events if isinstance(m, hitless.Message)]
        events and client.commit(answers)
        if any(isinstance(each, hitless.Spooled) for each in events):
            time.sleep(0.05)
            while events := list(client.read_spool()):
                note("dealt with", events)
            client.release_spool()
    except hitless.Error as error:
        print(repr(error), flush=True)
"""


def noted(name, kind):
    lines = [json.loads(line) for line in open(name + ".jsonl")] if os.path.exists(name + ".jsonl") else []
    return {line[1] for line in lines if line[0] == kind}


def script():
    site = kit.Site(kit.SETTINGS + "\n[wal]\nalways = false" * ("memory" in kit.ARGS), top="threads = 1").up()

    def start(name):
        site.spawn(name, [sys.executable, "-B", "-c", APPLICATION, kit.ROOT, name, "auto" * (not kit.CONTROL)])

    def listed():
        done = site.run(site.primary(), "mailbox export -a echo --set-aside", show=False)
        return {bytes.fromhex(each["payload"]).decode() for each in kit.lines_of(done)}

    start("first")
    peer = kit.Peer()
    peer.deaf = True
    kit.send_all(peer, b"message", 10)
    time.sleep(2)
    site.power_cut("a", "b")
    peer.state = "ended"
    site.start("a")
    kit.need("the wait for b", lambda: site.status("a").get("spools_wait_for"))
    time.sleep(2)
    site.start("b")
    kit.need("the late notices", lambda: noted("first", "in hand"))
    kit.need("protection", site.protected)
    time.sleep(1)
    site.kill("first")
    start("second")
    time.sleep(5)
    told, kept = noted("first", "dealt with") | noted("second", "dealt with"), listed()
    spools = kit.spools(site, site.primary())
    print(f"of 10 sends the peer has {len(peer.received)}, {len(told)} were dealt with, {len(kept)} are listed")
    print("spools:", spools)
    return len(told | kept) < 10 and not spools


kit.main(script)
