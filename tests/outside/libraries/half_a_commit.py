#!/usr/bin/python3
"""Two workers share a routing table under association zero, and one replaces all of it in a single commit.

Every subscriber has exactly one route before and after each commit. Yet the other worker tells peers "no route",
because it is given half of that commit ahead of their messages. No fault is needed.
With --control each commit moves the routes of 20 subscribers, and not of 2,000.
"""
import time

from kit import CONTROL, Peer, Site, log, main, need

WORKER = """
import contextlib, sys, time, hitless
moved, routes = int(sys.argv[1]), {}
key = lambda subscriber, server: (0, b"%06d via server %06d" % (subscriber, server))
def apply(changes):
    for (_, name), value in changes.items():
        servers = routes.setdefault(int(name[:6]), set())
        (servers.discard if value is None else servers.add)(int(name[-6:]))
with hitless.Client(sys.argv[2], sys.argv[4:], key_file=sys.argv[3], worker=True) as client:
    while True:
        sends, changes = [], {}
        for event in client.receive():
            match event:
                case hitless.Resumed():
                    routes = {}
                    apply(event.table)
                    print("one of", event.workers)
                case hitless.TableChanged():
                    apply(event.changes)
                case hitless.Message() if event.payload.startswith(b"move"):
                    server = int(event.payload[5:])
                    changes = {key(each, server - 1): None for each in range(moved)}
                    changes |= {key(each, server): bytes(400) for each in range(moved)}
                    sends.append(hitless.Message(event.association, b"moved"))
                case hitless.Message():
                    time.sleep(0.0002)  # the work for one call
                    answer = b"routed" if routes.get(int(event.payload)) else b"no route"
                    sends.append(hitless.Message(event.association, answer))
        with contextlib.suppress(hitless.NotOwner):
            client.commit(sends, timeout=None, changes=changes)
            apply(changes)
"""


def script():
    moved = 20 if CONTROL else 2000
    site = Site().up()
    open("worker.py", "w").write(WORKER)
    for name in "one", "two":
        site.app(name, "worker.py", str(moved))
    need("two workers", lambda: all(log(name).endswith("one of 2\n") for name in ("one", "two")))
    peer = Peer()
    operator, caller = peer.connect(), peer.connect()  # Consecutive ids, so each has a worker of its own.
    asked = 0
    for server in range(1, 101):
        operator.send(b"move %d" % server)
        while len(operator.received) < server:
            for _ in range(4 * (server > 1)):
                caller.send(b"%d" % (moved - 1))
                asked += 1
            time.sleep(0.002)
    need("the answers", lambda: len(caller.received) == asked)
    wrong = caller.received.count(b"no route")
    print(f"{wrong} of {asked} calls were told that there is no route, in 100 commits")
    return wrong > 0


main(script)
