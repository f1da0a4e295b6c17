#!/usr/bin/python3
"""usage: paused_owner_is_handed_over.py CHECKOUT [--control] [skip]

With `suspect_after_ms = 400`, the owner is paused for 0.15 s, and the operator runs `hand-over` (or `mailbox skip`)
meanwhile. No batch that it begins afterwards may have what the twin has had. With --control the pause lasts 0.7 s."""

import json
import signal
import sys
import time

sys.dont_write_bytecode = True
import kit  # noqa: E402

BATCH = 10
TWIN = f"""
import json, sys, time
sys.path.insert(0, sys.argv[1] + "/build/lib")
import hitless
record = open(sys.argv[2] + ".jsonl", "a", buffering=1)
client = hitless.Client(
    "echo", ["203.0.113.1", "203.0.113.2"], key_file="site/application/echo.key", auto_commit=False,
)
while True:
    began, events = time.monotonic(), list(client.receive(timeout=0.1, limit={BATCH}))
    for each in events:
        if isinstance(each, hitless.Message):
            print(json.dumps([began, each.payload.decode(), each.maybe_seen]), file=record)
        elif isinstance(each, hitless.Resumed):
            print(json.dumps([time.monotonic(), "resumed", False]), file=record)
    try:
        events and client.commit([])
    except hitless.Error:
        pass
    time.sleep(0.005)
"""


def lines_of(name):
    return [json.loads(line) for line in open(name + ".jsonl") if line.endswith("\n")]


def record_of(name, trial):
    return {m: (began, seen) for began, m, seen in reversed(lines_of(name)) if m.startswith(f"{trial}:")}


def script():
    site = kit.Site("[failover]\nsuspect_after_ms = 400", top="threads = 1").up()
    names = "t1", "t2"
    for name in names:
        site.spawn(name, [sys.executable, "-B", "-c", TWIN, kit.ROOT, name, *kit.ARGS])
    time.sleep(2)
    peers, shown = [kit.Peer(6000 + n) for n in range(2)], 0
    for trial in range(4):
        for n in range(2500):
            for peer in peers:
                peer.send(b"%d:%d:%d" % (trial, peer.port, n))
        kit.need("SACKs", lambda: all(peer.idle() for peer in peers))
        owner = max(names, key=lambda name: len(record_of(name, trial)))
        node = site.primary()
        site.procs[owner].send_signal(signal.SIGSTOP)
        struck = kit.now()
        if "skip" in kit.ARGS:
            waiting = kit.lines_of(site.run(node, "mailbox export -a echo --waiting", show=False))
            done = site.run(node, f"mailbox skip -a echo --name {waiting[0]['name']}", show=False)
        else:
            done = site.run(node, "hand-over --application echo", show=False)
        print(f"the command gave {done.returncode} after {kit.now() - struck:.3f} s")
        time.sleep(max(0, struck + (0.7 if kit.CONTROL else 0.15) - kit.now()))
        site.procs[owner].send_signal(signal.SIGCONT)
        kit.need("all", lambda: len(record_of("t1", trial) | record_of("t2", trial)) >= 4999)
        time.sleep(1)
        other = names[owner == "t1"]
        old, new = record_of(owner, trial), record_of(other, trial)
        resumed = min((at for at, m, _ in lines_of(other) if m == "resumed" and at > struck), default=struck + 99)
        both = old.keys() & new.keys()
        later = [m for m in both if old[m][0] > resumed and not old[m][1]]
        last = max((old[m][0] for m in both), default=struck)
        print(
            f"trial {trial}: the twin resumed after {resumed - struck:.3f} s, and the owner read for"
            f" {last - struck:.3f} s; {len(both)} reached both, {len(later)} in batches begun after that Resumed"
        )
        shown += bool(later)
    return shown > 0


kit.main(script)
