#!/usr/bin/python3
"""Measures what the disks cost at the rated load, and prints a line for each trial. It needs root and about 24 cores.

    tests/drills/disk_figures.py [--seed N] TRIAL...

    floor         no gateway: how long a message would wait for two of the drill's disks that do nothing but sync
    hang=M        the disk of machine M, `a` or `b`, hangs for 200 ms in every 2 s; also with `,no-arbiter`
    both-killed   both gateways are killed, and are back 250 ms later
"""

import argparse
import json
import mmap
import multiprocessing
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "drill"))
from hitless_drill.site import linux  # noqa: E402
from hitless_drill.site.disk import LoopDisk  # noqa: E402
from hitless_drill.subjects.configuration import toml_text  # noqa: E402

FILE_SIZE = 4 << 20
WRITE_SIZE = 12 << 10  # what the rated load logs during one sync, in whole blocks


def sync_until(path, end):
    """Returns the times at which one sync ended and the next began."""
    file = os.open(path, os.O_WRONLY | os.O_DIRECT)
    blocks, times = mmap.mmap(-1, WRITE_SIZE), [time.monotonic()]
    blocks.write(os.urandom(WRITE_SIZE))
    while times[-1] < end:
        os.pwrite(file, blocks, len(times) % (FILE_SIZE // WRITE_SIZE) * WRITE_SIZE)
        os.fdatasync(file)
        times.append(time.monotonic())
    os.close(file)
    return np.array(times)


def floor(folder):
    disks = []
    try:
        for name in "ab":
            (folder / name).mkdir()
            disks.append(LoopDisk(folder / name))
            with open(folder / name / "file", "wb", buffering=0) as file:
                file.write(bytes(FILE_SIZE))
                os.fsync(file.fileno())
        with multiprocessing.Pool(2) as pool:
            syncs = pool.starmap(sync_until, [(disk.path / "file", time.monotonic() + 2) for disk in disks])
    finally:
        for disk in disks:
            linux.unmount(disk.path)
    arrivals = np.linspace(max(times[1] for times in syncs), min(times[-3] for times in syncs), 100_000)
    waits = [times[np.searchsorted(times, arrivals) + 1] - arrivals for times in syncs]
    figures = {"sync": np.diff(syncs[0]), "one": waits[0], "first": np.minimum(*waits), "both": np.maximum(*waits)}
    return "p50/p99 " + " ".join(
        "{} {:.2f}/{:.2f}".format(name, *np.percentile(each, [50, 99]) * 1000) for name, each in figures.items()
    )


def drill(trial, seed, folder):
    name, _, variant = trial.partition(",")
    workload = {"duration_s": 6, "traffic": {"inbound_per_s": 30_000, "outbound_per_s": 30_000}}
    environment = dict(os.environ)
    if name == "both-killed":
        workload["fault"] = [{"at_s": 2, "do": "kill", "target": who, "for_s": 0.25} for who in ("primary", "standby")]
    else:
        library = folder / "stutter.so"
        source = Path(__file__).with_name("stuttering_disk.cc")
        subprocess.run(["c++", "-shared", "-fPIC", "-o", library, source], check=True)
        environment |= {"LD_PRELOAD": str(library), "STUTTER": f"{name.removeprefix('hang=')} 200 2000"}
    if variant == "no-arbiter":
        workload["fault"] = [{"at_s": 0.1, "do": "power-off", "target": "arbiter"}]
    file, output = folder / "disks.toml", folder / "report.json"
    file.write_text(toml_text(workload))
    command = [ROOT / "build/bin/hitless-drill", file, "--json", output, "--cores", "4", "--seed", str(seed)]
    ended = subprocess.run(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if not output.exists() or "LD_PRELOAD" in ended.stdout:
        return f"exit {ended.returncode} {ended.stdout[-200:]!r}"
    report = json.loads(output.read_text())
    ways = report["by_direction"]
    return (
        f"exit {ended.returncode} p50 {report['p50_ms']:.2f} p99 {max(way['p99_ms'] for way in ways.values()):.2f}"
        f" max {report['max_stall_ms']:.0f} resent {report['peer_retransmissions']} restarts {report['restarts']}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    hangs = [f"hang={machine}{variant}" for machine in "ab" for variant in ("", ",no-arbiter")]
    parser.add_argument("trials", nargs="+", metavar="TRIAL", choices=["floor", "both-killed", *hangs])
    options = parser.parse_args()
    for trial in options.trials:
        with tempfile.TemporaryDirectory(dir=ROOT / "build") as folder:
            line = floor(Path(folder)) if trial == "floor" else drill(trial, options.seed, Path(folder))
        print(trial, line, flush=True)


if __name__ == "__main__":
    main()
