"""Tells how near the rig was to a limit of its own, so that no figure of a drill is the rig's by mistake."""

import contextlib
import os
import time
from dataclasses import dataclass
from pathlib import Path

from thread_loads import Thread, core_ticks, times_s

_FULL = 0.85
_DISKS_FOLDER = "/var/tmp"  # The machines' disks are files there.
_SECTOR = 512


def _lost_packets(threads: list[Thread]) -> int:
    """At the peers' sockets, and on the way through the switch."""
    lost = sum(int(line.split()[1], 16) for line in Path("/proc/net/softnet_stat").read_text().splitlines())
    for thread in {each.process: each for each in threads if each.name.endswith("peer")}.values():
        for table in ("raw", "udp"):
            with contextlib.suppress(OSError):
                rows = Path(f"/proc/{thread.process}/net/{table}").read_text().splitlines()[1:]
                lost += sum(int(row.split()[-1]) for row in rows)
    return lost


def _disk() -> tuple[int, float]:
    """The bytes that it has taken, and the seconds for which it has had work."""
    device = os.stat(_DISKS_FOLDER).st_dev
    with contextlib.suppress(OSError):
        fields = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
        return int(fields[6]) * _SECTOR, int(fields[9]) / 1000
    return 0, 0


@dataclass(frozen=True)
class Reading:
    at_s: float
    threads: dict[Thread, tuple[float, float]]
    lost_packets: int
    disk: tuple[int, float]
    ticks: dict[int, tuple[int, int, int]]


def read(threads: list[Thread]) -> Reading:
    ours = [each for each in threads if ":" not in each.name]
    lost_packets = _lost_packets(ours)
    return Reading(time.monotonic(), times_s(ours), lost_packets, _disk(), core_ticks())


def describe(before: Reading, after: Reading, cores: set[int]) -> str:
    """A thread is full if it has hardly slept, whether it ran or waited for a core."""
    seconds = after.at_s - before.at_s
    awake = {each: (sum(times) - sum(before.threads[each])) / seconds for each, times in after.threads.items()}
    fullest = max(awake, key=awake.__getitem__)
    lost = after.lost_packets - before.lost_packets
    written, disk_busy = ((now - then) / seconds for now, then in zip(after.disk, before.disk))
    idle, _, whole = (sum(after.ticks[core][at] - before.ticks[core][at] for core in cores) for at in range(3))
    limits = {
        "cores": idle < (1 - _FULL) * whole,
        "thread": awake[fullest] >= _FULL,
        "packets": lost > 0,
        "disk": disk_busy >= _FULL,
    }
    return (
        f"rig: fullest {fullest.name} {awake[fullest]:.0%}, lost {lost}, disk {written / 1e6:.0f} MB/s {disk_busy:.0%},"
        f" at its limit: {' '.join(name for name, reached in limits.items() if reached) or 'nothing'}"
    )
