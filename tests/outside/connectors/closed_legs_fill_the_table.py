#!/usr/bin/env python3
"""A backend sends 1.9 MiB to each of 400 peers that have stopped reading, and closes gracefully. Nothing fails. A small
send_buffer saves memory. "A slow end closes the other's window, and holds up nobody else", so one more peer's echoes
must go on. In the control the backend does not close. PEERS= changes their number."""

import os
import threading
import time

import kit
from kit import hitless

PEERS, COUNT, SIZE = int(os.environ.get("PEERS", 400)), 60, 32768


def case(site):
    def react(event):
        if isinstance(event, hitless.Message):
            server.send(event.association, event.payload)

    def probe():
        while True:
            lively.send(link, str(time.monotonic()).encode())
            time.sleep(0.1)

    site.single("q", 11)
    site.pair(
        "group.default.send_buffer = 65536\n"
        '[pool.servers]\nbackends = ["192.0.2.11:5000"]\n[[listener]]\nport = 5000\npool = "servers"\n'
    )
    server = kit.End("q", react=react)
    server.listen()
    kit.wait(lambda: "healthy" in site.command("backends").stdout)
    slow, lively = kit.End(), kit.End(name="app1")
    link = lively.connect(local_port=2999)
    for port in range(3000, 3000 + PEERS):
        slow.connect(local_port=port)
    legs = lambda: [each.association for each in server.of(hitless.Up) if 3000 <= each.peer_port < 9000]  # noqa: E731
    kit.wait(lambda: len(legs()) == PEERS)
    slow.reads = False
    for leg in legs():
        for number in range(COUNT):
            server.send(leg, number.to_bytes(4, "big") + bytes(SIZE - 4))
    time.sleep(5)
    threading.Thread(target=probe, daemon=True).start()
    time.sleep(2)
    assert lively.got()
    for leg in () if kit.CONTROL else legs():
        server.client.shutdown(leg)
        time.sleep(0.02)
    time.sleep(25)
    echoes = lively.of(hitless.Message)
    longest = max([each.at - float(each.payload) for each in echoes] + [time.monotonic() - float(echoes[-1].payload)])
    refusals = [line for each in "ab" for line in open(f"{each}.log") if "pool_commit_refused" in line]
    print(
        f"The other peer's echoes waited up to {longest:.1f} s. "
        f"The last was {time.monotonic() - echoes[-1].at:.1f} s ago."
    )
    print(len(refusals), "commits were refused.", *refusals[:1])
    print(*[line for line in open("a.log") if "switch" in line.lower()][:2], site.command("status").stdout)
    return longest > 15


kit.main(case)
