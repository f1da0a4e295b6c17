"""Measures how busy the threads of a running drill are, and profiles some of them."""

import contextlib
import os
import re
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

_MOST_LISTED = 4  # More threads of one name are shown as their sum and the busiest.
_LEAST_SHOWN = 3  # percent


@dataclass(frozen=True)
class Thread:
    id: int
    process: int
    name: str  # such as `a:packets`, for machine a's gateway


def _family(process: int) -> Iterator[int]:
    yield process
    with contextlib.suppress(OSError):
        for children in Path(f"/proc/{process}/task").glob("*/children"):
            for child in children.read_text().split():
                yield from _family(int(child))


def _name(command: list[str], thread: str, is_main: bool) -> str:
    program = Path(command[0]).name.removeprefix("hitless-")
    if program == "hitless" and "run" in command and "--config" in command:
        return f"{Path(command[command.index('--config') + 1]).stem}:{'loop' if is_main else thread}"
    if program == "drill-application":
        return "app" if is_main else "library"
    return program


def threads_of(drill: int) -> list[Thread]:
    threads = []
    for process in _family(drill):
        with contextlib.suppress(OSError):
            command = Path(f"/proc/{process}/cmdline").read_text().split("\0")
            for task in Path(f"/proc/{process}/task").iterdir():
                name = _name(command, (task / "comm").read_text().strip(), int(task.name) == process)
                threads.append(Thread(int(task.name), process, name))
    return threads


def times_s(threads: list[Thread]) -> dict[Thread, tuple[float, float]]:
    """How long each has run, and how long it has waited for a core."""
    times = {}
    for thread in threads:
        with contextlib.suppress(OSError):
            ran, queued, _ = Path(f"/proc/{thread.id}/task/{thread.id}/schedstat").read_text().split()
            times[thread] = int(ran) / 1e9, int(queued) / 1e9
    return times


def _show(loads: list[float]) -> str:
    if len(loads) > _MOST_LISTED:
        return f"{sum(loads):.0f}(max {max(loads):.0f})"
    return "/".join(f"{load:.0f}" for load in loads)


def measure(threads: list[Thread], seconds: float) -> str:
    """In percent of a core, by name. A loop also has its wait for a core, after a plus; for the rest it slept."""
    began, before = time.monotonic(), times_s(threads)
    time.sleep(seconds)
    seconds = time.monotonic() - began
    loads, waits = defaultdict(list), defaultdict(str)
    for thread, (ran, queued) in times_s(list(before)).items():
        loads[thread.name].append(100 * (ran - before[thread][0]) / seconds)
        if thread.name.endswith(":loop"):
            waits[thread.name] = f"+{100 * (queued - before[thread][1]) / seconds:.0f}"
    shown = sorted(name for name, each in loads.items() if sum(each) >= _LEAST_SHOWN)
    return " ".join(f"{name} {_show(loads[name])}{waits[name]}" for name in shown)


def cores_of(threads: list[Thread], machine: str) -> set[int]:
    return set().union(*(os.sched_getaffinity(each.id) for each in threads if each.name.startswith(f"{machine}:")))


def core_ticks() -> dict[int, tuple[int, int, int]]:
    """Each core's idle time, the time that its host has kept it waiting, and all its time."""
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines() if re.match(r"cpu\d", line))
    times = {int(name[3:]): list(map(int, row[:8])) for name, *row in rows}
    return {core: (row[3] + row[4], row[7], sum(row)) for core, row in times.items()}


def cores_used(before: dict[int, tuple[int, int, int]], groups: dict[str, set[int]], per_s: float) -> str:
    """How many of each group's cores have worked since then, and what that makes for a message at that rate."""
    now, words = core_ticks(), []
    for name, cores in groups.items():
        idle, stolen, whole = (sum(now[core][at] - before[core][at] for core in cores) for at in range(3))
        busy = len(cores) * (1 - (idle + stolen) / whole)
        words.append(f"{name} {busy:.2f}/{len(cores)} {1e6 * busy / per_s:.1f}us stolen {stolen / whole:.0%}")
    return ", ".join(words)


def start_profile(threads: list[Thread], seconds: float, file: Path) -> "subprocess.Popen[bytes]":
    ids = ",".join(str(thread.id) for thread in threads)
    record = ["perf", "record", "-q", "-N", "-e", "cpu-clock", "-F", "1999", "-t", ids, "-o", str(file)]
    return subprocess.Popen([*record, "sleep", str(seconds)])


def top_of_profile(file: Path, count: int) -> str:
    """Functions by their last two names, in percent of the samples."""
    report = ["perf", "report", "-q", "--stdio", "--sort", "dso,symbol", "-i", str(file)]
    text = subprocess.run(report, capture_output=True, text=True).stdout
    shares: dict[str, float] = defaultdict(float)
    for share, library, space, symbol in re.findall(r"([\d.]+)%\s+(\S+)\s+\[(.)\] (.*)", text):
        while (shorter := re.sub(r"<[^<>]*>|\([^()]*\)", "", symbol)) != symbol:
            symbol = shorter
        name = library.split(".")[0] if symbol.startswith("0x") else "::".join(symbol.split("  ")[0].split("::")[-2:])
        shares["kernel" if space == "k" else name[:36]] += float(share)
    return ", ".join(f"{shares[name]:.1f} {name}" for name in sorted(shares, key=lambda name: -shares[name])[:count])
