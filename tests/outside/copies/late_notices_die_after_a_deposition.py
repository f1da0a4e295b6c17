#!/usr/bin/python3
"""usage: late_notices_die_after_a_deposition.py CHECKOUT [--control]

Ten accepted sends are unconfirmed at a blackout, and one machine is late. The owner takes their late notices, and hangs
before its commit. The operator runs `hitless hand-over`, and kills it.
Each send must then be with the successor, in the list or in a spool. With --control it is only killed."""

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
    "echo", ["203.0.113.1", "203.0.113.2"], key_file="site/application/echo.key", auto_commit=False,
)
def note(kind, events):
    for each in events:
        if isinstance(each, hitless.SendFailed):
            print(json.dumps([kind, each.message.payload.decode(), each.sequence]), file=record)
while True:
    events = list(client.receive(timeout=0.1))
    events and print([type(each).__name__ for each in events], flush=True)
    if sys.argv[2] == "first" and any(isinstance(each, hitless.SendFailed) and each.sequence for each in events):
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
    site = kit.Site(kit.SETTINGS, top="threads = 1").up()

    def start(name):
        site.spawn(name, [sys.executable, "-B", "-c", APPLICATION, kit.ROOT, name])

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
    if not kit.CONTROL:
        start("second")
        time.sleep(2)
        site.run(site.primary(), "hand-over --application echo")
        time.sleep(4)
    site.kill("first")
    kit.CONTROL and start("second")
    time.sleep(5)
    told, kept = noted("first", "dealt with") | noted("second", "dealt with"), listed()
    spools = kit.spools(site, site.primary())
    print(f"of 10 sends the peer has {len(peer.received)}, {len(told)} were dealt with, {len(kept)} are listed")
    print("spools:", spools)
    return len(told | kept) < 10 and not spools


kit.main(script)
