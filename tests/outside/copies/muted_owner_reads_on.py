#!/usr/bin/python3
"""usage: muted_owner_reads_on.py CHECKOUT [--control] [worker]

Default timers. For one second, what the owner sends to the primary is lost, while the way back works. The library has a
backlog, and the peers send 100 messages a second. Only the batch in hand may reach both twins. With --control both
directions are cut.
"""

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
    site = kit.Site("", top="threads = 1").up()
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
        gateway = f"203.0.113.{' ab'.index(site.primary())}:7411"
        sockets = subprocess.check_output(["ss", "-Htnp", "dst", gateway], text=True).splitlines()
        port = next(line.split()[3] for line in sockets if f"pid={site.procs[owner].pid}," in line).split(":")[1]
        back = f"tcp dport {port} drop" * kit.CONTROL
        rules = f"""table inet cut {{
            chain o {{ type filter hook output priority 0; tcp sport {port} drop; }}
            chain i {{ type filter hook input priority 0; {back}
            }}
        }}"""
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        struck = kit.now()
        for n in range(100):
            peers[n % 2].send(b"trickle")
            time.sleep(0.01)
        kit.sh("nft delete table inet cut")
        kit.need("all", lambda: len(record_of("t1", trial) | record_of("t2", trial)) == 5000)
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
        shown += len(later) > BATCH
    return shown > 0


kit.main(script)
