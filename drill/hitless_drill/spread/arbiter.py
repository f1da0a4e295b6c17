"""The role of the arbiter, or of one member of etcd: it notes each pair's record, and what the fleet costs it."""

import asyncio
import itertools
import time
from pathlib import Path
from typing import Any

from ..errors import CannotRun
from ..setting import Setting
from ..site.disk import FolderDisk
from ..subjects.arbiters import EmbeddedArbiter, EtcdArbiter
from ..subjects.pair import says_the_same
from . import outage
from .machine import Here, Notes
from .plan import Plan

_LEAD_AHEAD_S = 3  # Of the outage.


class _Changes:
    """Notes a pair's record whenever it says something new."""

    def __init__(self, notes: Notes) -> None:
        self._notes = notes
        self._last: dict[str, Any] = {}

    def __call__(self, record: dict[str, Any], at_ns: int) -> None:
        if not says_the_same(record, self._last):
            self._notes.add(record=record, at_ns=at_ns)
        self._last = record


async def play(plan: Plan, setting: Setting, members: list[Setting], address: str, disk: Path) -> None:
    (disk / "arbiter").mkdir(parents=True, exist_ok=True)
    host, notes = Here("arbiter", FolderDisk(disk / "arbiter")), Notes(members[0], "arbiter")
    etcd = EtcdArbiter(setting, host, plan.arbiter, address) if len(plan.arbiter) > 1 else None
    arbiter = etcd or EmbeddedArbiter(setting, host, address)
    for member in members:
        arbiter.watchers[member.pair] = _Changes(Notes(member, f"arbiter-{address}"))
    measuring = [asyncio.create_task(_measure(plan, setting, etcd, address))] if etcd else []
    if address in plan.outage.machines:
        if outage.is_ahead(plan):
            await arbiter.bring_up()
            if etcd:
                await plan.until(plan.outage.at_s - _LEAD_AHEAD_S)
                await _take_lead(etcd, notes)
            await outage.until_dark(plan)
            for program in host.programs:
                program.kill()
            notes.add_crashes(host.programs)
        await plan.until(plan.outage.end_s)
        if etcd:
            host.programs.remove(etcd.watch)  # The others have seen everything.
    await arbiter.bring_up()
    await asyncio.gather(plan.until_over(setting.workload), *measuring)
    notes.add_crashes(host.programs)


async def _take_lead(etcd: EtcdArbiter, notes: Notes) -> None:
    try:
        await asyncio.to_thread(etcd.lead_here)
    except CannotRun as error:
        notes.add(failure=f"etcd's leader could not be moved to the site that is lost: {error}")


async def _measure(plan: Plan, setting: Setting, etcd: EtcdArbiter, address: str) -> None:
    notes = Notes(setting, f"etcd-{address}")
    seconds = range(int(setting.workload.duration_s) + 1)
    for second in itertools.dropwhile(lambda second: plan.time_ns(second) < time.time_ns(), seconds):
        before_s = sum(member.cpu_s for member in etcd.members)
        await plan.until(second)
        resident_mb = sum(member.measure() or 0 for member in etcd.members)
        used_s = sum(member.cpu_s for member in etcd.members) - before_s
        notes.add(second=second, cpu_s=used_s, writes=etcd.writes, rss_mb=resident_mb)
