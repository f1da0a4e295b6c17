"""Measures how busy the threads of a running drill are, and profiles some of them."""

import contextlib
import functools
import itertools
import re
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

_MOST_LISTED = 4  # More threads of one name are shown as their sum and the busiest.
_LEAST_SHOWN = 3  # percent


@dataclass(frozen=True)
class Thread:
    id: int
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
                threads.append(Thread(int(task.name), name))
    return threads


def _times_s(threads: list[Thread]) -> dict[Thread, tuple[float, float]]:
    """How long each has run, and how long it has waited for a core."""
    times = {}
    for thread in threads:
        with contextlib.suppress(OSError):
            ran, waited, _ = Path(f"/proc/{thread.id}/task/{thread.id}/schedstat").read_text().split()
            times[thread] = int(ran) / 1e9, int(waited) / 1e9
    return times


def _show(loads: list[float]) -> str:
    if len(loads) > _MOST_LISTED:
        return f"{sum(loads):.0f}(max {max(loads):.0f})"
    return "/".join(f"{load:.0f}" for load in loads)


def measure(threads: list[Thread], seconds: float) -> str:
    """In percent of a core, by name. After a plus sign comes how long they have waited for one, if that was long."""
    began, before = time.monotonic(), _times_s(threads)
    time.sleep(seconds)
    percent = 100 / (time.monotonic() - began)
    loads = defaultdict(list)
    waits: dict[str, float] = defaultdict(float)
    for thread, (ran, waited) in _times_s(list(before)).items():
        loads[thread.name].append(percent * (ran - before[thread][0]))
        waits[thread.name] += percent * (waited - before[thread][1])
    return " ".join(
        f"{name} {_show(each)}" + (f"+{waits[name]:.0f}" if waits[name] >= _LEAST_SHOWN else "")
        for name, each in sorted(loads.items())
        if sum(each) >= _LEAST_SHOWN
    )


def start_profile(threads: list[Thread], seconds: float, file: Path) -> "subprocess.Popen[bytes]":
    ids = ",".join(str(thread.id) for thread in threads)
    record = ["perf", "record", "-q", "-N", "-g", "-e", "cpu-clock", "-F", "1999", "-t", ids, "-o", str(file)]
    return subprocess.Popen([*record, "sleep", str(seconds)])


def _stacks(file: Path) -> list[list[str]]:
    """Of each sample, from the outermost function on. Functions have their last two names, and the kernel is one."""
    script = ["perf", "script", "--no-inline", "-F", "ip,sym,dso", "-i", str(file)]
    stacks = []
    for sample in subprocess.run(script, capture_output=True, text=True).stdout.split("\n\n"):
        names = [_short_name(*frame) for frame in re.findall(r"^\s*\w+ (.*) \((.*)\)$", sample, re.MULTILINE)]
        stacks += [[name for name, _ in itertools.groupby(reversed(names))]] if names else []
    return stacks


@functools.cache
def _short_name(symbol: str, library: str) -> str:
    if "kernel" in library or symbol == "[unknown]":
        return "kernel" if "kernel" in library else Path(library).name.split(".")[0]
    while (shorter := re.sub(r"<[^<>]*>|\([^()]*\)|\{[^{}]*\}", "", symbol)) != symbol:
        symbol = shorter
    return ":".join(symbol.split(" [")[0].split("::")[-2:])[:32]


def top_of_profile(file: Path, count: int) -> str:
    """The functions' own time, in percent of the samples."""
    stacks = _stacks(file)
    top = Counter(stack[-1] for stack in stacks).most_common(count)
    return ", ".join(f"{100 * samples / len(stacks):.1f} {name}" for name, samples in top)


def tree_of_profile(file: Path, least: float) -> str:
    """Calls that take at `least` so many percent, with their callees in brackets. It needs frame pointers."""
    everything = _stacks(file)

    def show(stacks: list[list[str]]) -> str:
        shown = []
        for name, samples in Counter(stack[0] for stack in stacks if stack).most_common():
            if (share := 100 * samples / len(everything)) < least:
                break
            below = [stack[1:] for stack in stacks if stack[:1] == [name]]
            largest = max(Counter(stack[0] for stack in below if stack).values(), default=0)
            callees = show(below)
            only_passes_on = largest > 0.93 * samples and "(" in callees
            own = f"{name.split(':')[-1][:16]} {share:.0f}" + (f"({callees})" if callees else "")
            shown.append(callees if only_passes_on else own)
        return " ".join(shown)

    return show(everything)
