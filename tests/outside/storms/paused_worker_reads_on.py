#!/usr/bin/python3
"""usage: paused_worker_reads_on.py CHECKOUT [--control]

With `suspect_after_ms = 400`, the primary's machine, on which one of two workers runs, is paused for 0.8 s. The woken
worker must get no new batch of what the other has been given. With --control the pause lasts 1.5 s."""

import json
import os
import signal
import sys
import time

sys.dont_write_bytecode = True
import kit  # noqa: E402

WORKER = """
import json, sys, time
sys.path.insert(0, sys.argv[1] + "/build/lib")
import hitless
record = open(sys.argv[2] + ".jsonl", "a", buffering=1)
client = hitless.Client(
    "echo", ["203.0.113.1", "203.0.113.2"], key_file="site/application/echo.key", auto_commit=False, worker=True
)
while True:
    began, events = time.monotonic(), list(client.receive(timeout=0.1, limit=10))
    for each in events:
        if isinstance(each, hitless.Message):
            print(json.dumps([began, each.payload.decode(), each.maybe_seen]), file=record)
    try:
        events and client.commit([])
    except hitless.Error:
        pass
    time.sleep(0.05)
"""


def record_of(name):
    return [json.loads(line) for line in open(name + ".jsonl")] if os.path.exists(name + ".jsonl") else []


def script():
    site = kit.Site("[failover]\nheartbeat_interval_ms = 20\nsuspect_after_ms = 400\n", top="threads = 1").up()
    for name in "w1", "w2":
        site.spawn(name, [sys.executable, "-B", "-c", WORKER, kit.ROOT, name])
    kit.need("two workers", lambda: "is now 2" in site.log("a") + site.log("b"))
    peers, shown = [kit.Peer(6000 + n) for n in range(4)], 0
    for trial in range(4):
        for n in range(100):
            for peer in peers:
                peer.send(b"%d:%d:%d" % (trial, peer.port, n))
        kit.need(
            "both at work",
            lambda: all(any(m.startswith(f"{trial}:") for _, m, _ in record_of(w)) for w in ("w1", "w2")),
        )
        time.sleep(0.2)
        primary = site.primary()
        paused = "w1", primary
        for name in paused:
            site.procs[name].send_signal(signal.SIGSTOP)
        time.sleep(1.5 if kit.CONTROL else 0.8)
        woken = kit.now()
        for name in paused:
            site.procs[name].send_signal(signal.SIGCONT)
        time.sleep(4)
        kit.need("protection", site.protected)
        others = {m for _, m, _ in record_of("w2")}
        both = [
            (m, seen) for began, m, seen in record_of("w1") if began > woken and m in others and began < woken + 0.1
        ]
        unflagged = sum(not seen for _, seen in both)
        print(
            f"trial {trial}: a Receive after the pause gave {len(both)} that the other has had, {unflagged} unflagged"
        )
        shown += bool(unflagged)
    return shown > 0


kit.main(script)
