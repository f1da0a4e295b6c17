#!/usr/bin/python3
"""usage: reset_owner_reads_on.py CHECKOUT [--control] [worker]

Default timers. The TCP connection between the owner and the primary is reset (`ss -K`), as a firewall may do, while
the library has a backlog. Only the batch in hand may reach both twins. The control uses `hitless hand-over`."""

import json
import subprocess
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
    worker="worker" in sys.argv,
)
while True:
    began, events = time.monotonic(), list(client.receive(timeout=0.1, limit={BATCH}))
    for each in events:
        if isinstance(each, hitless.Message):
            print(json.dumps([began, each.payload.decode(), each.maybe_seen]), file=record)
    try:
        events and client.commit([])
    except hitless.Error:
        pass
    time.sleep(0.005)
"""


def record_of(name, trial):
    lines = [json.loads(line) for line in open(name + ".jsonl") if line.endswith("\n")]
    return {m: (began, seen) for began, m, seen in lines if m.startswith(f"{trial}:")}


def script():
    site = kit.Site("", top="threads = 1").up()
    names = "t1", "t2"
    for name in names:
        site.spawn(name, [sys.executable, "-B", "-c", TWIN, kit.ROOT, name, *kit.ARGS])
    time.sleep(2)
    peers, shown = [kit.Peer(6000 + n) for n in range(2)], 0
    for trial in range(4):
        for n in range(2000):
            for peer in peers:
                peer.send(b"%d:%d:%d" % (trial, peer.port, n))
        kit.need("SACKs", lambda: all(peer.idle() for peer in peers))
        owner = max(names, key=lambda name: len(record_of(name, trial)))
        primary = site.primary()
        gateway = f"203.0.113.{' ab'.index(primary)}:7411"
        sockets = subprocess.check_output(["ss", "-Htnp", "dst", gateway], text=True).splitlines()
        source = next(line.split()[3] for line in sockets if f"pid={site.procs[owner].pid}," in line)
        if kit.CONTROL:
            site.run(primary, "hand-over --application echo", show=False)
        else:
            subprocess.run(["ss", "-K", "-t", "src", source], capture_output=True, check=True)
        struck = kit.now()
        kit.need("all", lambda: len(record_of("t1", trial) | record_of("t2", trial)) == 4000)
        time.sleep(0.5)
        old, new = record_of(owner, trial), record_of(names[owner == "t1"], trial)
        both = old.keys() & new.keys()
        later = [m for m in both if old[m][0] > struck and not old[m][1]]
        print(f"trial {trial}: {len(both)} reached both; {len(later)} came unflagged to the old owner after the fault")
        shown += len(later) > BATCH
    return shown > 0


kit.main(script)
