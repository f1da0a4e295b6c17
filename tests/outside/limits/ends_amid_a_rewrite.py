#!/usr/bin/env python3
"""Full associations that end or fill while the WALs are being rewritten must not stop other peers' calls.

    ends_amid_a_rewrite.py ROOT [app-abort|abort|restart|vanish|fill] [--control] [--disk MB_PER_S] [--associations N]

600 associations hold 2 MB each, on disks of 200 MB/s. Other traffic runs until both WALs begin their usual rewrite,
and then falls to 10,000 messages/s. The control has the same disks, and does not wait for a rewrite. A healthy
usrsctp peer must lose no call, and wait under 3 s. GATEWAY names another program than ROOT's. It needs six cores and
12 GB of memory.
"""
import re
import sys
import time
from lab import Lab, isolate, say, until


def option(name, default):
    return int(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def segments(host):
    return int(re.search(rb"\n\w*wal_segments\w*(?:\{.*?\})? (\d+)", lab.get(host, "/metrics"))[1])


def demand(condition, limit, what):
    if until(condition, limit, 0.1) is None:
        raise RuntimeError(what)


isolate()
end = next((word for word in sys.argv[2:] if word in ("abort", "restart", "vanish", "fill")), "app-abort")
speed, count, each = option("--disk", 200), option("--associations", 600), 2e6
timers = "[group.default]\nrto_initial_ms = 300\nrto_max_ms = 300\nassociation_max_retransmissions = 5\n"
with Lab(
    sys.argv[1],
    crowds=2,
    streams=1,
    usrsctp=["carrier"],
    disk="100G",
    disk_speed=(1, speed),
    tail=timers * (end == "vanish"),
) as lab:
    full, busy = lab.crowd.each()
    lab.app.set(echo=1), full.set(open=count), lab.usrsctp.set(open=20)
    demand(lambda: lab.app.stats()["up"] == count + 20, 30, "the associations did not open")
    lab.usrsctp.set(rate=500)
    if end == "fill":
        full.set(withhold=1, least=1400, most=1400, burst=each * 0.85, flight=1 << 20)
    else:
        full.set(read=0, window=2048), lab.app.set(least=1400, most=1400, burst=each * 0.93)
    held = "inbound_bytes" if end == "fill" else "outbound_bytes"
    demand(lambda: lab.status().get(held, 0) > 0.88 * count * each, 120, "the queues did not fill")
    first = {host: segments(host) for host in "ab"}
    busy.set(open=100, least=1400, most=1400, rate=min(speed * 0.6, 150) * 1e6 / 1400)
    if "--control" in sys.argv:
        time.sleep(3)
    else:
        demand(lambda: all(segments(host) > first[host] for host in "ab"), 120, "no rewrite began")
    busy.set(rate=10000, least=250, most=250, open=0), full.set(open=0), time.sleep(0.5)
    demand(lab.protected, 20, "the pair was not protected")
    if lab.usrsctp.stats()["aborted"]:
        raise RuntimeError("the machine is too busy")
    say(f"{lab.status()[held] >> 20} MiB are held;", lab.command("a", "status").splitlines()[0]), lab.show("before")
    if end == "fill":
        full.set(withhold=0)
    elif end == "restart":
        full.set(restart=1, read=1, window=2 << 20)
    elif end == "vanish":
        full.set(loss=1)
    else:
        (lab.app if end == "app-abort" else full).set(aborts=1e6)
    wait = 0
    say("rewrites begun since the queues filled:", [segments(host) - first[host] for host in "ab"])
    for _ in range(10 + count // 120):
        time.sleep(1), lab.show(end)
        wait = max(wait, *(side["wait"] for side in lab.last))
    lost, wrong = lab.usrsctp.stats()["aborted"], lab.app.stats()["wrong"] + lab.peers.stats()["wrong"]
    lab.events(2), say("and by now:", [segments(host) - first[host] for host in "ab"])
    say(f"the healthy peer lost {lost} of 20 associations, and waited up to {wait:.1f} s; {wrong} wrong")
    sys.exit(int(lost > 0 or wait > 3 or wrong > 0))
