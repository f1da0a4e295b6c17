#!/usr/bin/python3
"""Runs fresh seeds of the simulator, and gives each class a like share of the processor's time.

Each batch is added to the record as a line of JSON. Half of its seeds have --shards. A later sweep with the same record
goes on behind its last seed. The script ends with a table of the whole record, and exits with 1 if that has a failure.
"""

import argparse
import dataclasses
import json
import os
import re
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BATCH_SECONDS = 10


@dataclasses.dataclass
class Batch:
    kind: str
    first: int
    seeds: int
    label: str
    cpu_seconds: float = BATCH_SECONDS  # It is an estimate until the batch has run.
    failures: list[str] = dataclasses.field(default_factory=list)


def classes_of(simulator: str) -> list[str]:
    usage = subprocess.check_output([simulator, "--help"], text=True)
    return usage.split("--class TEXT:{")[1].split("}")[0].split(",")


def totals(batches: list[Batch], kind: str) -> tuple[int, float]:
    """The seeds and the processor's seconds of one class."""
    own = [batch for batch in batches if batch.kind == kind]
    return sum(batch.seeds for batch in own), sum(batch.cpu_seconds for batch in own)


def next_batch(batches: list[Batch], kinds: list[str], first: int, label: str) -> Batch:
    kind = min(kinds, key=lambda each: totals(batches, each)[1])
    seeds, seconds = totals(batches, kind)
    half = max(1, round(BATCH_SECONDS * seeds / seconds / 2)) if seeds else 5
    return Batch(kind, max([first, *(batch.first + batch.seeds for batch in batches)]), 2 * half, label)


def simulate(simulator: str, options: list[str], first: int, seeds: int) -> tuple[float, list[str]]:
    """Returns the processor's seconds, and each failure behind the options that replay it."""
    command = [simulator, *options, "--seed", str(first), "--seeds", str(seeds)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout
        output = process.stdout.read()
        usage = os.wait4(process.pid, 0)[2]
    if f" of {seeds} seeds passed" not in output:
        raise RuntimeError(f"{' '.join(command)} did not finish:\n{output}")
    failures = [f"{' '.join(options)} --{line}" for line in re.findall(r"^seed \d+: .*", output, re.MULTILINE)]
    return usage.ru_utime + usage.ru_stime, failures


def run(simulator: str, batch: Batch) -> None:
    half, options = batch.seeds // 2, ["--class", batch.kind]
    plain = simulate(simulator, options, batch.first, half)
    sharded = simulate(simulator, [*options, "--shards"], batch.first + half, half)
    batch.cpu_seconds, batch.failures = round(plain[0] + sharded[0], 3), plain[1] + sharded[1]


def sweep(arguments: argparse.Namespace, batches: list[Batch]) -> None:
    kinds = [kind for kind in classes_of(arguments.simulator) if kind not in arguments.skip]
    end, lock = time.monotonic() + 60 * arguments.minutes, threading.Lock()

    def work(_: int) -> None:
        while time.monotonic() < end:
            with lock:
                batch = next_batch(batches, kinds, arguments.seed, arguments.label)
                batches.append(batch)
            run(arguments.simulator, batch)
            with lock, arguments.record.open("a") as record:
                print(json.dumps(dataclasses.asdict(batch)), file=record)

    with ThreadPoolExecutor(arguments.jobs) as pool:
        list(pool.map(work, range(arguments.jobs)))


def report(batches: list[Batch]) -> None:
    print("| class | seeds | processor's seconds | failed |\n| --- | --- | --- | --- |")
    for kind in sorted({batch.kind for batch in batches}):
        seeds, seconds = totals(batches, kind)
        failed = sum(len(batch.failures) for batch in batches if batch.kind == kind)
        print(f"| `{kind}` | {seeds:,} | {seconds:,.0f} | {failed:,} |")
    print(f"\n{sum(batch.seeds for batch in batches):,} seeds in all.")
    for batch in batches:
        for failure in batch.failures:
            print(batch.label, failure)


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("simulator", help="the path of hitless-sim")
    parser.add_argument("record", type=Path, help="the file that has a line for each batch")
    parser.add_argument("--seed", type=int, required=True, help="the first seed, unless the record has passed it")
    parser.add_argument("--minutes", type=float, default=10, help="how long to begin new batches; 0 only reports")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="how many seeds at once")
    parser.add_argument("--skip", nargs="*", default=[], metavar="CLASS", help="classes to leave out")
    parser.add_argument("--label", default="", help="names the build, since a seed replays only on the same one")
    arguments = parser.parse_args()
    arguments.record.touch()
    batches = [Batch(**json.loads(line)) for line in arguments.record.read_text().splitlines()]
    sweep(arguments, batches)
    report(batches)
    return not any(batch.failures for batch in batches)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
