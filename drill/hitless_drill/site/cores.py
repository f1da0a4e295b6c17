"""Gives the machines cores of their own, and tells how busy the rest are."""

import contextlib
import os
from pathlib import Path

from ..errors import CannotRun
from .addresses import MACHINES


def reserve(count):
    """Returns the cores of each machine. This process, and all else that it starts, is kept off them from now on."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= count * len(MACHINES):
        raise CannotRun(f"{len(cores)} cores are too few for {count} on each machine and some for the peers")
    reserved = {name: [cores.pop() for _ in range(count)] for name in MACHINES}
    os.sched_setaffinity(0, cores)
    return reserved


@contextlib.contextmanager
def running_on(cores):
    """What this thread starts meanwhile inherits the cores."""
    ours = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores or ours)
    try:
        yield
    finally:
        os.sched_setaffinity(0, ours)


def idle_s(cores):
    return ticks(cores)[0] / os.sysconf("SC_CLK_TCK")


def ticks(cores=None):
    """The idle time and the whole time of those cores, or of this process's, since the boot."""
    ours = {f"cpu{core}" for core in cores or os.sched_getaffinity(0)}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    times = [list(map(int, row[1:9])) for row in rows if row[0] in ours]
    return sum(idle + waiting for _, _, _, idle, waiting, *_ in times), sum(map(sum, times))


def busy_since(earlier, cores=None):
    idle, whole = (now - then for now, then in zip(ticks(cores), earlier))
    return 1 - idle / whole if whole else 0
