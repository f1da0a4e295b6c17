#!/usr/bin/python3
"""Measures one build's stalls, latency and processor time in short drills, and prints a line for each.

    tools/speed.py [--bin DIR] [--seed N] TRIAL...

Run it on two builds in turn to compare them. It needs about 24 cores. A trial is one of these words, to which
`,ip`, `,cards`, `,poll-us=N`, `,baseline` or a key of the configuration, such as `,threads=2`, may be added:

    faults      ten power cuts, three kills and three switchovers at rated load, with shadowing
    rated       the rated load, or two thirds of it for the baseline, which holds no more
    idle        2,000 associations and 20 messages a second
    proxy=N     7 s of `proxy` at N thousand messages a second in all, with the threads' loads. `,cut` adds a power cut
    steady=N    the traffic of `surge` at N thousand messages a second in all, from lean peers
    struck=N    the same with shadowing, through a power cut
    crowd=N     `many-associations` with N thousand that all dial at once, and an early power cut; also with `,shadowing`
    overload=N  the goodput at N thousand, and at twice and five times that, with 7,000 associations on two cores
    ten=N       7 s of `ten-pairs`, with its 20,000 associations and four workers, at N thousand messages a second in
                all. `,cut` adds a power cut, and `,whole` plays the workload itself. Also with `,shadowing`. It needs
                about 28 cores. It adds what was carried in and out, in thousands a second and with the two slow
                seconds at the start. At the full rate it adds each thread's load in percent, and the cores at work
                on each machine and in the rig, with their time for each message offered, and whether the rig was at a
                limit. `,hiccup` plays 11 s, and takes 30% of both machines' cores from 4 to 6 s. It adds the longest
                wait in each second, and the worst association's rank by traffic. It fails if a message then waits over
                1.2 s, or over 0.5 s from 9 s on
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

import core_time
import hiccup
import phases
import rig_load
import thread_loads

ROOT = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(ROOT / "drill"))
from hitless_drill.subjects.configuration import toml_text  # noqa: E402

TIMEOUT_S = 45
WITNESSES = 6
CROWD_ON_TWO_CORES = "--cores 2 --associations 7000 --peers 24 --workers 2 --seconds 4"
OF_WORKLOAD = ("ip", "shadowing", "cut", "whole", "hiccup")  # The other variants are options of the drill.
RAMP = [[0, 0.5, 0.2]]  # A load that comes on all at once would be the p99 of so short a run.


def rates(in_all):
    return {"inbound_per_s": in_all / 2, "outbound_per_s": in_all / 2}


def shadowed(actions):
    faults = [{"at_s": 2 + 1.5 * turn, "when": "redundant", "do": action} for turn, action in enumerate(actions)]
    for fault in faults:
        fault |= {} if fault["do"] == "switchover" else {"target": "primary", "for_s": 0.5}
    peers = {"profile": ["bare", "quick", "tuned"]}
    return {"duration_s": faults[-1]["at_s"] + 2, "peers": peers, "network": {"shadowing": True}, "fault": faults}


def crowd(associations, shadowing):
    return {
        "duration_s": 7,
        "peers": {"count": 100, "associations": associations, "profile": "quick"},
        "traffic": {"idle_share": 0.5},
        "network": {"shadowing": shadowing},
        "fault": [{"at_s": 3, "do": "power-off", "target": "primary", "for_s": 3}],
    }


def ten_pairs(in_all, variants):
    workload = tomllib.loads((ROOT / "workloads/ten-pairs.toml").read_text())
    workload["traffic"] |= rates(in_all)
    if "shadowing" in variants:
        workload["network"] = {"shadowing": True}
    if "cut" in variants:
        workload |= {"duration_s": 10, "fault": [workload["fault"][0] | {"at_s": 5.5, "for_s": 1.5}]}
    elif "whole" not in variants:
        workload["duration_s"] = hiccup.DURATION_S if "hiccup" in variants else 7
        del workload["fault"], workload["expect"]
    return workload


def workload_of(kind, thousands, variants):
    if kind == "ten":
        return ten_pairs(1000 * int(thousands), variants)
    if kind == "faults":
        return shadowed(["power-off"] * 10 + ["kill"] * 3 + ["switchover"] * 3)
    if kind == "rated":
        return {"duration_s": 5, "traffic": rates(40_000 if "baseline" in variants else 60_000)}
    if kind == "proxy":
        workload = tomllib.loads((ROOT / "workloads/proxy.toml").read_text())
        cut = [workload["fault"][0] | {"at_s": 5.5, "for_s": 1.5}] if "cut" in variants else []
        traffic = rates(1000 * int(thousands)) | {"bursts": RAMP}
        return workload | {"duration_s": 10 if cut else 7, "traffic": traffic, "fault": cut, "expect": {}}
    if kind == "idle":
        return {"duration_s": 5, "traffic": rates(20)}
    if kind == "crowd":
        return crowd(1000 * int(thousands), "shadowing" in variants)
    traffic = rates(1000 * int(thousands)) | {"sizes": [[64, 0.4], [250, 0.5], [1000, 0.1]], "skew": 0.8}
    return {"steady": {"duration_s": 5}, "struck": shadowed(["power-off"])}[kind] | {
        "traffic": traffic | {"bursts": RAMP}
    }


def summary(report):
    cores = report["cpu_us_per_message"] * report["messages"] / report["duration_s"] / 1e6
    late = max(each["generator_lateness"]["p99_ms"] for each in report["by_direction"].values())
    wrong = sum(report[name] for name in ("lost", "duplicated", "reordered", "corrupted"))
    line = (
        f"p50 {report['p50_ms']:.2f} p99 {max(each['p99_ms'] for each in report['by_direction'].values()):.2f}"
        f" max {report['max_stall_ms']:.0f} us {report['cpu_us_per_message']:.1f} cores {cores:.3f}"
        f" late {late:.1f} wrong {wrong} ended {report['restarts']} takeovers {report['takeovers']}"
    )
    for fault in report["faults"]:
        line += f" {fault['do'][0]}{fault.get('takeover_ms', 0):.0f}/{fault['max_stall_ms']:.0f}"
    return line + "".join(f" [{failure[:90]}]" for failure in report["failures"][:1])


def carried(report):
    ways = "/".join(f"{each['carried_per_s'] / 1000:.0f}" for each in report["by_direction"].values())
    return (
        f" carried {ways} of {report['messages'] / report['duration_s'] / 2000:.0f}"
        f" unprotected {report['unprotected_s']:.1f} rig {report.get('generator_cores_busy', 0):.0%}"
        f" packets {report['capture']['packets'] / report['messages']:.2f} rss {report['peak_rss_mb']:.0f}"
    )


def watch_threads(drill, status, per_s, has_hiccup, options):
    """The drill makes the file `status` as its load begins."""
    while drill.poll() is None and not status.exists():
        time.sleep(0.01)
    begin_s, end_s = options.watch
    begin_at, threads = time.monotonic() + begin_s, thread_loads.threads_of(drill.pid)
    cores = {name: thread_loads.cores_of(threads, name) for name in "ab"}
    if has_hiccup:
        hiccup.start(cores["a"] | cores["b"])
    time.sleep(max(0, begin_at - time.monotonic()))
    files = {name: (options.keep or status.parent) / f"{name}.perf" for name in options.profile}
    recorders = [
        thread_loads.start_profile([each for each in threads if each.name == name], end_s - begin_s, file)
        for name, file in files.items()
    ]
    cores["rig"] = os.sched_getaffinity(0) - cores["a"] - cores["b"]
    stacks = {name: (options.keep or status.parent) / f"{name}.perf" for name in ("ab" if options.table else "")}
    recorders += [core_time.start(cores[name], end_s - begin_s, file) for name, file in stacks.items()]
    rig, ticks = rig_load.read(threads), thread_loads.core_ticks()
    text = "\n  " + thread_loads.measure(threads, end_s - begin_s)
    text += "\n  " + thread_loads.cores_used(ticks, {name: own for name, own in cores.items() if own}, per_s)
    text += "\n  " + rig_load.describe(rig, rig_load.read(threads), cores["rig"])
    for program in (*recorders, drill):
        program.wait()
    for name, file in stacks.items():
        text += f"\n  {name}: {core_time.shares(file, len(cores[name]) * (end_s - begin_s))}"
    return text + "".join(f"\n  {name}: {thread_loads.top_of_profile(files[name], options.top)}" for name in files)


def option_of(variant):
    return f"--set={variant}" if "=" in variant and not variant.startswith("poll-us") else f"--{variant}"


def goodput(capacity, variants, options):
    command = [ROOT / "tools/overload.py", capacity, 2 * capacity, 5 * capacity, *CROWD_ON_TWO_CORES.split()]
    command += ["--drill", options.drill, "--seed", options.seed, *map(option_of, variants)]
    command += ["--bin", options.bin] if options.bin else []
    return "\n" + subprocess.run(list(map(str, command)), capture_output=True, text=True).stdout.rstrip()


def play(trial, options, folder):
    name, *variants = trial.split(",")
    kind, _, thousands = name.partition("=")
    if kind == "overload":
        return goodput(int(thousands), variants, options)
    workload = workload_of(kind, thousands, variants)
    workload.setdefault("peers", {})["transport"] = "ip" if "ip" in variants else "udp"
    workload["peers"] |= {"count": options.peers} if options.peers else {}
    file, report = folder / f"{kind}.toml", folder / "report.json"
    file.write_text(toml_text(workload))
    command = ["timeout", workload["duration_s"] + TIMEOUT_S, options.drill, file, "--json", report]
    command += [
        "--cores",
        options.cores or (6 if kind == "ten" else 4),
        "--seed",
        options.seed,
        *map(option_of, set(variants) - set(OF_WORKLOAD)),
    ]
    command += ["--lean", WITNESSES] if kind in ("steady", "struck") else []
    command += ["--bin", options.bin] if options.bin and "baseline" not in variants else []
    run = (options.keep or folder) / trial
    command += ["--keep", run] if options.keep or options.table or "hiccup" in variants else []
    command += ["--lean", options.real_peers] if kind == "ten" else []
    is_watched = kind in ("ten", "proxy") and "baseline" not in variants
    command += ["--status", folder / "status"] if is_watched else []
    with open(folder / "output", "w") as output:
        drill = subprocess.Popen(list(map(str, command)), stdout=output, stderr=subprocess.STDOUT)
    per_s, has_hiccup = 1000 * int(thousands or 0), "hiccup" in variants
    threads = watch_threads(drill, folder / "status", per_s, has_hiccup, options) if is_watched else ""
    line = f"exit {drill.wait()} "
    judged = json.loads(report.read_text()) if report.exists() else {}
    if "by_direction" not in judged:
        return line + repr((folder / "output").read_text()[-100:]) + threads
    line += summary(judged) + (carried(judged) if kind == "ten" else "") + threads
    line += f"\n  {hiccup.judge(run)}" if has_hiccup else ""
    return line + (f"\n  {phases.describe(run)}" if options.table else "")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--drill", default=ROOT / "build/bin/hitless-drill")
    parser.add_argument("--bin", help="the gateway of another build")
    parser.add_argument("--keep", type=Path, help="keeps each trial's records there, for tools/timeline.py")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cores", type=int, help="of each machine; six for `ten`, and otherwise four")
    parser.add_argument("--peers", type=int, help="in place of 100, which take ten cores at high rates")
    ten = parser.add_argument_group("for `ten`")
    ten.add_argument("--real-peers", type=int, default=4, help="the others are lean")
    ten.add_argument("--watch", type=float, nargs=2, default=(2.7, 5.2), metavar="S", help="when to measure threads")
    ten.add_argument("--profile", action="append", default=[], metavar="THREAD", help="such as a:loop; needs perf")
    ten.add_argument("--table", action="store_true", help="adds what the cores did, and tools/phases.py; needs perf")
    ten.add_argument("--top", type=int, default=12, help="how many functions of each profile")
    parser.add_argument("trials", nargs="+", metavar="TRIAL")
    options = parser.parse_args()
    for trial in options.trials:
        with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
            print(trial, play(trial, options, Path(folder)), flush=True)


if __name__ == "__main__":
    main()
