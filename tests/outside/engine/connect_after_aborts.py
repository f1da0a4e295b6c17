#!/usr/bin/python3
"""connect_after_aborts.py CHECKOUT [--control]: a Connect is refused for room that earlier aborts have freed.

An application has as many associations to one peer as `peer_max_associations` allows. It aborts them all, and dials
as many from other ports. In the control it waits for the Downs in between."""
import collections
import itertools
import time

from kit import stage

COUNT = 200
SETTINGS = f'[[permit]]\napplication = "check"\ntransport = "udp"\n[limits]\npeer_max_associations = {COUNT}\n'
PORTS = itertools.count(50001, 2)  # The peer closes the even ones.
site, _ = stage.start(lambda text: text + SETTINGS, transport="udp")
stage.start_peer(site, associations=0, listens=1)
client = stage.client(site)


def take(count, *kinds):
    taken, deadline = [], time.monotonic() + 30
    while len(taken) < count:
        assert time.monotonic() < deadline, f"only {len(taken)} of {count} events"
        taken += [event for event in client.receive(timeout=0.1) if isinstance(event, kinds)]
    return taken


def dial():
    for context in range(1, COUNT + 1):
        client.connect(["10.1.1.1"], 2905, context, local_port=next(PORTS))
    return take(COUNT, stage.hitless.Up, stage.hitless.Answered)


take(1, stage.hitless.Resumed)
time.sleep(1)
ups, refusals = dial(), collections.Counter()
assert all(isinstance(event, stage.hitless.Up) for event in ups), "the first dials failed"
for _ in range(3):
    for up in ups:
        client.abort(up.association)
    if stage.CONTROL:
        take(COUNT, stage.hitless.Down)
    answers = dial()
    ups = [event for event in answers if isinstance(event, stage.hitless.Up)]
    refusals.update(event.answer.name for event in answers if isinstance(event, stage.hitless.Answered))
print(f"Of {3 * COUNT} dials after the aborts, these were refused: {dict(refusals)}")
stage.verdict(bool(refusals))
