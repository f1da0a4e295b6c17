#!/usr/bin/python3
"""twin_beside_a_yielding_primary.py ROOT [--control] [--cut=NETWORKS] [--auto-commit | --workers]

Twins run on the two gateways, and the owner has a backlog. The primary's machine loses the peers and management for
4 s, so it hands over by the link. The replaced owner goes on getting new batches. The control cuts all its networks."""
import json
import pathlib
import sys
import time

from kit import stage

TWIN = """
import json, sys, time, hitless
name, key, flags, *endpoints = sys.argv[1:]
options = dict(key_file=key, auto_commit="--auto-commit" in flags, worker="--workers" in flags)
with hitless.Client("check", endpoints, **options) as client, open(name, "w", 1) as log:
    while True:
        asked = time.monotonic()
        for event in client.receive(timeout=0.01, limit=4):
            kind = type(event).__name__
            identity = repr(getattr(event, "name", None))
            print(json.dumps([kind, asked, time.monotonic(), identity, event.maybe_seen]), file=log)
        time.sleep(0.001)  # its work, such as a row in a database for each message
        try:
            options["auto_commit"] or client.commit()
        except hitless.NotOwner:
            pass
"""
site, play = stage.start(application="twins", associations=4)
first = site.primary()
second = site.mate(first)
for node in first, second:
    ends = [f"{site.run_dir(n)}/application.sock" if n == node else f"10.3.0.{1 + (n == 'b')}" for n in "ab"]
    python = ["env", f"PYTHONPATH={stage.ROOT}/client/python", sys.executable, "-c", TWIN]
    flags = " ".join(["flags", *sys.argv[2:]])
    site.spawn(f"twin-{node}", node, *python, f"{node}.events", "config/application/check.key", flags, *ends)
    time.sleep(1)
stage.start_peer(site, associations=4)
play("wait 1; until protected; wait 1; burst 3 250; wait 0.6")
struck = time.monotonic()
cut = next((word[6:] for word in sys.argv if word.startswith("--cut=")), "all" if stage.CONTROL else "peers,mgmt")
play(f"sever primary {cut}; wait 4; mend primary {cut}")
time.sleep(2)


def events(node, kind):
    lines = pathlib.Path(f"{node}.events").read_text().split("\n")[:-1]
    return [event[1:] for event in map(json.loads, lines) if event[0] == kind]


resumed = [got for _, got, _, _ in events(second, "Resumed") if got > struck or "--workers" not in sys.argv]
assert resumed and resumed[0] > struck, "the twin did not take over at the fault"
had = {name: got for _, got, name, _ in events(second, "Message")}
deposed = min(got for _, got, _, _ in events(first, "Deposed") if got > struck)
late = [event for event in events(first, "Message") if resumed[0] < event[0] < deposed and event[2] in had]
unflagged = [event for event in late if not event[3] and had[event[2]] < event[0]]
print(f"The twin took over {1000 * (resumed[0] - struck):.0f} ms after the fault.")
print(f"In {len({event[0] for event in late})} later calls of receive(), the former owner got {len(late)} messages")
print(f"that the twin got too. {len(unflagged)} came unflagged after the twin had had them.")
stage.verdict(bool(late))
