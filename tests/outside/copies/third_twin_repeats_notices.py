#!/usr/bin/python3
"""usage: third_twin_repeats_notices.py CHECKOUT [--control]

As hand_over_repeats_notices.py, with three twins that have each been the owner before the blackout. The ten sends must
not come back to two of them. With --control the new owner waits for 50 ms before it reads the spool."""

import json
import os
import sys
import time

sys.dont_write_bytecode = True
import kit  # noqa: E402

APPLICATION = """
import json, os, sys, time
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
    note("dealt with", events)
    try:
        answers = [hitless.Message(m.association, m.payload) for m in events if isinstance(m, hitless.Message)]
        events and client.commit(answers)
        if any(isinstance(each, hitless.Spooled) for each in events) and os.path.exists("read"):
            "slowly" in sys.argv and time.sleep(0.05)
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

    names, owned = ["first", "second", "third"], lambda name: "Resumed" in site.log(name)
    for name in names:
        site.spawn(name, [sys.executable, "-B", "-c", APPLICATION, kit.ROOT, name, "slowly" * kit.CONTROL])
        time.sleep(1)
    for _ in range(8):
        if not all(map(owned, names)):
            site.run(site.primary(), "hand-over --application echo", show=False)
            time.sleep(1)
    kit.need("three owners", lambda: all(map(owned, names)), 1)
    peer = kit.Peer()
    peer.deaf = True
    kit.send_all(peer, b"message", 10)
    time.sleep(2)
    kit.blackout(site, peer)
    counts = lambda: [len(noted(name, "dealt with")) for name in names]  # noqa: E731
    kit.need("the notices", lambda: sum(counts()) == 10)
    open("read", "w").close()
    site.run(site.primary(), "hand-over --application echo")
    kit.need("the reading", lambda: not kit.spools(site, site.primary(), "echo"))
    print("Of 10 sends, the twins have had back:", counts())
    return sum(counts()) > 10


kit.main(script)
