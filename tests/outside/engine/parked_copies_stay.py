#!/usr/bin/python3
"""parked_copies_stay.py CHECKOUT [--control]: notices that the application has had stay listed as unsent, for good.

Both machines lose power with unconfirmed sends, and one returns, so the library holds its notices back and parks them.
That machine boots once more, and then both return. The living application gets and commits every notice. The control
leaves the second boot out."""
import time

from kit import stage

SENDS = 100
site, play = stage.start(associations=1)
client = stage.client(site)
stage.start_peer(site)
events = []


def receive(seconds, until=lambda: False):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline and not until():
        for event in client.receive(timeout=0.05):
            events.append(event)
            if isinstance(event, stage.hitless.Spooled):
                while batch := list(client.read_spool(10)):
                    events.extend(batch)
                client.release_spool(10)
    return until()


def all_of(kind):
    return [event for event in events if isinstance(event, kind)]


def tell(*words):
    command = site.command(site.primary(), *words)
    text = command.communicate(timeout=20)[0]
    print(f"hitless {' '.join(words)}: exit {command.returncode}\n{text[:1500]}")
    return text


assert receive(20, lambda: all_of(stage.hitless.Up))
play("until protected")
site.send(["peer1"], 19)
for number in range(SENDS):
    ticket = client.send(stage.hitless.Message(all_of(stage.hitless.Up)[0].association, b"%d" % number))
client.await_acceptance(ticket, 10)
play("off a b; on a")
site.kill(["peer1"])
assert receive(40, lambda: all_of(stage.hitless.Lost))
receive(3)
if not stage.CONTROL:
    play("off a; on a")
    assert receive(40, lambda: len(all_of(stage.hitless.Lost)) == 2)
    receive(3)
play("on b")
assert receive(30, lambda: len(all_of(stage.hitless.SendFailed)) >= SENDS)
receive(10)
print(f"The application has had {len(all_of(stage.hitless.SendFailed))} notices for {SENDS} sends.")
tell("status")
left = tell("mailbox", "list", "-a", "check") + tell("spool", "list")
stage.verdict("held-" in left or any(status.get("spools") for status in site.status.values()))
