#!/usr/bin/python3
"""Offers a pair more than it can carry, lets the backlog drain, and prints a line on what came of it.

    tools/overload.py 500 [1000 2500...] [--crash primary] [--steal 50] [OPTION OF THE DRILL...]

A run passes if every message arrives, no association ends or delivers nothing for a second, the roles and the standby
stay but for the crash, and the machine that crashed is the standby within 10 s of its return. To find the capacity,
raise the rate in short runs until less is carried than is offered. Five times that for a minute takes five minutes.
With several rates there is a run for each, and a last line gives what each carried as a share of the best.
"""

import argparse
import json
import multiprocessing
import os
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import thread_loads

ROOT = Path(__file__).resolve().parent.parent
WORKLOAD = """duration_s = {seconds}
[peers]
count = {peers}
associations = {associations}
profile = ["tuned", "carrier"]
stack = "{stack}"
transport = "{transport}"
[traffic]
inbound_per_s = {each_way}
outbound_per_s = {each_way}
sizes = [[{size}, 1.0]]
skew = {skew}
[application]
workers = {workers}
[network]
adoption = true
delay_ms = {delay_ms}
link_mbit_s = {link_mbit_s}
[expect]
max_stall_ms = {longest_drain_ms}
max_gap_ms = 1000
takeovers = {takeovers}
redundant_s = 10
"""
CRASH = """[[fault]]
at_s = {at_s}
do = "power-off"
target = "{target}"
for_s = 2
"""
LONGEST_THEFT_S = 0.004
ABOVE_THE_GATEWAY = 20  # its `realtime_priority` is 10


def workload(options: argparse.Namespace, thousands: float) -> str:
    text = WORKLOAD.format(
        **vars(options),
        transport="ip" if options.stack == "linux" else "udp",
        each_way=500 * thousands,
        longest_drain_ms=10_000 * options.seconds,
        takeovers=int(options.crash == "primary"),
    )
    return text + (CRASH.format(at_s=options.seconds / 2, target=options.crash) if options.crash else "")


def steal(core: int, percent: float, seconds: float) -> None:
    """Takes the core away in short spells, as a busy host does to its guest."""
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(ABOVE_THE_GATEWAY))
    dice, end = random.Random(core), time.monotonic() + seconds
    while (now := time.monotonic()) < end:
        spell = dice.uniform(0, LONGEST_THEFT_S)
        while time.monotonic() < now + spell:
            continue
        time.sleep(spell * (100 - percent) / percent)


def steal_under_load(drill: "subprocess.Popen[bytes]", status: Path, options: argparse.Namespace) -> None:
    """The drill makes the file `status` as its load begins."""
    while drill.poll() is None and not status.exists():
        time.sleep(0.01)
    threads = thread_loads.threads_of(drill.pid)
    for core in thread_loads.cores_of(threads, "a") | thread_loads.cores_of(threads, "b"):
        multiprocessing.Process(target=steal, args=(core, options.steal, options.seconds), daemon=True).start()


def play(options: argparse.Namespace, thousands: float, for_drill: list[str]) -> tuple[int, dict[str, Any]]:
    with tempfile.TemporaryDirectory() as folder:
        file, report, status = Path(folder, "overload.toml"), Path(folder, "report.json"), Path(folder, "status")
        file.write_text(workload(options, thousands))
        command = [options.drill, file, "--json", report, "--status", status, "--cores", options.cores, *for_drill]
        if options.stack == "usrsctp" and options.real_peers < options.peers:
            command += ["--lean", options.real_peers]
        drill = subprocess.Popen(list(map(str, command)), stdout=sys.stderr)
        if options.steal:
            steal_under_load(drill, status, options)
        return drill.wait(), json.loads(report.read_text()) if report.exists() else {}


def summary(report: dict[str, Any]) -> str:
    def both_ways(key: str, unit: int) -> str:
        return "/".join(f"{report['by_direction'][way][key] / unit:.0f}" for way in ("inbound", "outbound"))

    wrong = sum(report[name] for name in ("lost", "duplicated", "reordered", "corrupted"))
    return (
        f"carried {both_ways('carried_per_s', 1000)} gap {both_ways('max_gap_ms', 1)} ended {report['restarts']}"
        f" wrong {wrong} takeovers {report['takeovers']} unprotected {report['unprotected_s']:.1f}"
        f" MB {report['peak_rss_mb']:.0f} generator {report.get('generator_cores_busy', 0):.0%}"
    ) + "".join(f" [{failure[:130]}]" for failure in report["failures"][:3])


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("thousands", type=float, nargs="+", help="of messages a second, both ways together")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--crash", choices=["primary", "standby"], help="it loses power for 2 s, halfway")
    parser.add_argument("--steal", type=float, metavar="PERCENT", help="of both machines' cores, while the load lasts")
    parser.add_argument("--cores", type=int, default=1, help="of each machine")
    parser.add_argument("--associations", type=int, default=2000)
    parser.add_argument("--peers", type=int, default=20)
    parser.add_argument("--real-peers", type=int, default=1, help="the others are lean")
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--stack", choices=["usrsctp", "linux"], default="usrsctp", help="with linux, none is lean")
    parser.add_argument("--size", type=int, default=250)
    parser.add_argument("--skew", type=float, default=0.6)
    parser.add_argument("--delay-ms", type=float, default=0.0)
    parser.add_argument("--link-mbit-s", type=int, default=0)
    parser.add_argument("--drill", default=ROOT / "build/bin/hitless-drill")
    options, for_drill = parser.parse_known_args()
    worst, carried = 0, []
    for thousands in options.thousands:
        status, judged = play(options, thousands, for_drill)
        print(
            f"{thousands:g}: exit {status}",
            summary(judged) if "by_direction" in judged else "and no report",
            flush=True,
        )
        worst = max(worst, status)
        carried.append(sum(way["carried_per_s"] for way in judged.get("by_direction", {}).values()))
    if len(carried) > 1:
        print("goodput", *(f"{each / max(*carried, 1):.0%}" for each in carried))
    return worst


if __name__ == "__main__":
    sys.exit(main())
