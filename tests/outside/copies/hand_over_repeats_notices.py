#!/usr/bin/python3
"""usage: hand_over_repeats_notices.py CHECKOUT [--control]

After a blackout the owner has had ten failure notices, and lives. Before it reads the spool, the operator runs
`hitless hand-over`. The twin reads the spool as the guide does, and must not get those sends again. With --control the
twin waits for 50 ms before it reads."""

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
    note("dealt with", events)
    try:
        answers = [hitless.Message(m.association, m.payload) for m in events if isinstance(m, hitless.Message)]
        events and client.commit(answers)
        if sys.argv[2] == "second" and any(isinstance(each, hitless.Spooled) for each in events):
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

    def start(name):
        site.spawn(name, [sys.executable, "-B", "-c", APPLICATION, kit.ROOT, name, "slowly" * kit.CONTROL])

    start("first")
    peer = kit.Peer()
    peer.deaf = True
    kit.send_all(peer, b"message", 10)
    start("second")
    time.sleep(2)
    kit.blackout(site, peer)
    kit.need("the notices", lambda: len(noted("first", "dealt with")) == 10)
    if noted("second", "dealt with") or "Resumed" in site.log("second"):
        raise kit.HarnessFailure("the twin has taken over by itself")
    site.run(site.primary(), "hand-over --application echo")
    kit.need("the reading", lambda: not kit.spools(site, site.primary(), "echo"))
    both = noted("first", "dealt with") & noted("second", "dealt with")
    print(f"{len(both)} of 10 sends came back to both twins")
    return bool(both)


kit.main(script)
