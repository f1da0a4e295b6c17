#!/usr/bin/env python3
"""At full size: 2,000 associations with 2 MB each fill, abort, close, restart or time out at once.

    full_size.py ROOT sends|held|fragments fill|abort|app-abort|close|restart|vanish
                 [--power-cut SECONDS] [--associations N] [--size BYTES]

Two other peers, on usrsctp, must lose no call, and their messages must wait under 3 s. It needs about 25 GB of memory.
"""
import sys
import time
from lab import Lab, isolate, memory, say, until


def option(name, default):
    return float(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


isolate()
kind, end, count = sys.argv[2], sys.argv[3], int(option("--associations", 2000))
size = option("--size", 60000 if kind == "fragments" else 250)
each = min(2_000_000 * size / (size + 64), 1e9 if kind == "sends" else 8000 * size)
with Lab(sys.argv[1], crowds=2, streams=1, usrsctp=["tuned", "carrier"], disk="40G") as lab:
    lab.app.set(echo=1), lab.open(count, usrsctp=40), lab.usrsctp.set(rate=2000)
    if kind == "sends":
        lab.crowd.set(read=0, window=2048), lab.app.set(least=size, most=size, burst=each), time.sleep(1)
    else:
        lab.crowd.set(withhold=1, least=size, most=size, burst=each * 0.9, flight=1 << 20)

    def filled():
        if kind == "sends":
            return lab.app.stats()["owed"] == 0
        return lab.status().get("inbound_bytes", 0) > 0.85 * count * each * (size + 64) / size

    if until(filled, 150, 0.5) is None or until(lab.protected, 40) is None:
        raise RuntimeError("the queues did not fill")
    time.sleep(2)
    before, primary = lab.status(), lab.primary()
    say(
        f"{(before['inbound_bytes'] + before['outbound_bytes']) >> 20} MiB are held; longest turn"
        f" {before['loop']['longest_stall_ms']:.0f} ms; epoch {before['epoch']}"
    )
    if lab.usrsctp.stats()["aborted"]:
        raise RuntimeError("the machine is too busy")
    lab.app.stats(), lab.crowd.set(open=0)
    if end == "fill":
        lab.crowd.set(withhold=0, read=1, window=2 << 20)
    elif end == "restart":
        lab.crowd.set(restart=1, read=1, window=2 << 20, withhold=0)
    elif end == "vanish":
        lab.crowd.set(loss=1)
    elif end == "close":
        lab.crowd.set(withhold=0, read=1, window=2 << 20, closes=1e6)
    else:
        (lab.app if end == "app-abort" else lab.crowd).set(aborts=1e6)
    began, cut_at, wait = time.monotonic(), option("--power-cut", 1e9), 0
    while time.monotonic() < began + 150:
        time.sleep(0.25)
        if time.monotonic() > began + cut_at:
            lab.power_off(primary), time.sleep(0.5), lab.power_on(primary)
            cut_at = 1e9
        now, healthy = time.monotonic(), lab.usrsctp.stats()
        wait = max(wait, healthy["wait"], lab.app.stats()["wait"])
        status = lab.status()
        if "--verbose" in sys.argv:
            lab.show()
        if now > began + 3 and status and status["inbound_bytes"] + status["outbound_bytes"] < 4e6:
            break
    took, lost = time.monotonic() - began, lab.usrsctp.stats()["aborted"]
    whole = until(lab.protected, 120)
    turns = [round(lab.status(host)["loop"]["longest_stall_ms"]) for host in "ab"]
    time.sleep(10)
    wrong = lab.app.stats()["wrong"] + lab.peers.stats()["wrong"]
    say(
        (
            f"drained in {took:.1f} s; healthy peers lost {lost} of 40 associations, and waited up to {wait:.1f} s;"
            f" {wrong} wrong; longest turns {turns} ms;"
        ),
        (
            f"epoch {lab.status()['epoch']}; protected after {whole} s more; memory"
            f" {[memory(each) for each in lab.gateways.values()]} MiB"
        ),
    )
    lab.events(2)
    sys.exit(int(lost > 0 or wait > 3 or wrong > 0 or took >= 150 or whole is None))
