#!/usr/bin/python3
"""restart_changes_application.py ROOT [--control]: a dialled peer's messages go to another application.

One application dials a peer from port 3868, the default for that peer, and another listens on that port. The peer
restarts, and sends the INIT itself. In the control the other application listens on another port."""
import time

from kit import sctp, stage
from kit.stage import hitless

DIAL = '[[dial]]\naddresses = ["10.1.1.1"]\nport = 3868\napplication = "check"\n'
LISTENER = f'[[listener]]\nport = {3868 + stage.CONTROL}\napplication = "other"\n'
site, play = stage.start(other_application=True, config=DIAL + LISTENER)
ends = [f"{site.run_dir(node)}/application.sock" for node in "ab"]
apps = dict(check=stage.client(site), other=hitless.Client("other", ends, pair="site"))


def receive(seconds):
    events, end = {name: [] for name in apps}, time.monotonic() + seconds
    while time.monotonic() < end:
        for name, app in apps.items():
            events[name] += app.receive(timeout=0.02)
    for name, got in events.items():
        print(f"  {name}:", [getattr(event, "payload", type(event).__name__) for event in got])
    return {name: [e.payload for e in got if isinstance(e, hitless.Message)] for name, got in events.items()}


peer = sctp.Peer()
call = peer.accept(3868)
call.send(b"before")
print("The gateway has dialled:")
assert receive(1) == dict(check=[b"before"], other=[])
call = peer.dial(3868, to_port=3868)
call.send(b"after")
print("The peer has restarted:")
stage.verdict(receive(5) != dict(check=[b"after"], other=[]))
