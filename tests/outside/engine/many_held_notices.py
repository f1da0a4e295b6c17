#!/usr/bin/python3
"""many_held_notices.py CHECKOUT [--control] [--sends=N] [--limit=N]: held notices come in quadratic time.

Both machines lose power while 200,000 accepted sends wait for a peer that has stopped reading. One returns, and the
peer's new associations carry traffic. When the other returns too, the library gives the notices that it has held back,
and the live messages wait. The control has 2,000 sends. --limit is that of each batch."""
import sys
import time

from kit import stage


def option(name, default):
    return next((int(word.split("=")[1]) for word in sys.argv if word.startswith(f"--{name}=")), default)


SENDS, LIMIT, ASSOCIATIONS = option("sends", 2000 if stage.CONTROL else 200_000), option("limit", 1024), 40
site, play = stage.start(associations=ASSOCIATIONS)
client = stage.client(site)
stage.start_peer(site, associations=ASSOCIATIONS)
ups, notices, messages = [], [], []


def receive(seconds, until):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline and not until():
        for event in client.receive(timeout=0.05, limit=LIMIT):
            if isinstance(event, stage.hitless.Up):
                ups.append(event.association)
            elif isinstance(event, stage.hitless.SendFailed):
                notices.append(time.monotonic())
            elif isinstance(event, stage.hitless.Message):
                messages.append(time.monotonic())
    return until()


assert receive(20, lambda: len(ups) == ASSOCIATIONS)
play("until protected")
site.send(["peer1"], 19)
for number in range(SENDS):
    ticket = client.send(stage.hitless.Message(ups[number % ASSOCIATIONS], b"%10d" % number), timeout=5)
client.await_acceptance(ticket, 10)
play("off a b; on a")
site.kill(["peer1"])
assert receive(40, site.primary)
receive(4, lambda: False)
stage.start_peer(site, associations=4)
site.knob("load", 1)
assert receive(20, lambda: len(messages) > 50) and not notices
play("on b")
assert receive(20, lambda: notices)
receive(20, lambda: len(notices) >= SENDS and messages[-1] > notices[-1])
messages.append(time.monotonic())
stall = max(later - earlier for earlier, later in zip(messages, messages[1:]))
print(f"{len(notices)} of {SENDS} notices came in {notices[-1] - notices[0]:.1f} s.")
print(f"The live messages stalled for {stall:.1f} s.")
stage.verdict(stall > 3)
