#!/usr/bin/python3
"""names_repeat.py ROOT [--control]: two messages get one name, and the spool then leaves out the second.

A peer dials twice with the same tag and first TSN, as one does whose random numbers begin anew at each boot. Between
the two, 4,100 other associations end. In the control its second tag differs."""
import time

from kit import sctp, stage
from kit.stage import hitless

site, play = stage.start()
app, peer = stage.client(site), sctp.Peer()


def receive(seconds):
    events, end = [], time.monotonic() + seconds
    while time.monotonic() < end:
        events += app.receive(timeout=0.05)
    return events


def messages(events):
    return {event.payload: event.name for event in events if isinstance(event, hitless.Message)}


receive(1)
call = peer.dial(2905, tag=0x12345678, tsn=1000)
for number in range(10):
    call.send(b"first boot %d" % number)
call.close()
first = messages(receive(0.5))
for _ in range(4100):
    peer.dial(3000).write(sctp.chunk(sctp.ABORT))
receive(1)

call = peer.dial(2905, tag=0x12345678 + stage.CONTROL, tsn=1000)
receive(0.3)
for number in range(5):
    call.send(b"second boot, live %d" % number)
second = messages(receive(0.5))
shared = set(first.values()) & set(second.values())
print(f"{len(shared)} of {len(second)} messages of the second association have the name of one of the first.")

for number in range(5):
    call.send(b"second boot, unread %d" % number)
play("off a b; on a; on b; until protected")
events = []
for _ in range(60):
    if any(isinstance(event, hitless.Spooled) for event in events):
        break
    events += receive(0.5)
while batch := list(app.read_spool(timeout=5)):
    events += batch
app.release_spool(timeout=5)
events += receive(1)
print([event for event in events if isinstance(event, hitless.Spooled)])
print(f"Of 5 more that were SACKed before both machines lost power, {len(messages(events))} came.")
stage.verdict(bool(shared) or len(messages(events)) < 5)
