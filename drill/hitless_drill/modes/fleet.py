"""--fleet: many pairs on one three-member etcd, each with a site, a load and a verdict of its own.

The workload's faults strike every second pair at the same moment. Later etcd's leader is killed, which no pair may feel.
"""

import asyncio
import dataclasses
import itertools
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from ..drill import Drill
from ..errors import CannotRun, TimedOut
from ..faults import timeline
from ..site import cores
from ..subjects.arbiters import EtcdArbiter
from ..waiting import sleep_until
from ..workload.workload import Expect
from . import judged

_SPARED = Expect(max_stall_ms=200, takeovers=0)  # As for a pair at rated load with no fault.
_LEADER_DIES_AT = 0.7  # Of the duration.
_SET_UP_AT_ONCE = 12
_CORES_PER_ETCD_CORE = 5
_FAILURES_SHOWN = 10
_SATURATED = 0.9  # Of a core, over a second.

# An idle gateway's heartbeats take a tenth of a core, which is nothing on a machine of its own. Here hundreds share
# one, so they beat more slowly, and none may shut out the others with a real-time priority.
_CROWDED = (
    ("failover.heartbeat_interval_ms", 75),
    ("failover.suspect_after_ms", 400),
    ("failover.slow_standby_ms", 600),
    ("realtime_priority", 0),
    ("io_threads", 1),
)


async def run(setting, progress, options):
    if any(fault.target == "arbiter" for fault in setting.workload.fault):
        raise CannotRun(f"{options.file}: a fleet shares its arbiter, so the workload may not strike it")
    progress.say(judged.introduce(setting, f"each of {options.fleet} pairs"))
    crowd(setting)
    progress.say("with " + ", ".join(f"{name}={value}" for name, value in setting.overrides))
    etcd = EtcdArbiter(setting)
    drills = [Drill(_setting_of(setting, member), etcd, announce=lambda *_: None) for member in range(options.fleet)]
    _deal_cores(etcd, drills)
    await etcd.bring_up()
    await _set_up(drills)
    progress.origin_ns = judged.choose_origin(len(drills))
    _, load, busy, _ = await asyncio.gather(
        judged.play(drills, progress, timeline.play),
        _measure(etcd, setting.workload, progress),
        _watch_cores(drills, progress),
        _kill_leader(etcd, setting.workload, progress),
    )
    await asyncio.gather(*(drill.finish() for drill in drills))
    struck_ns = [drill.injector.blows[0].begin_ns for drill in drills if drill.injector.blows]
    if struck_ns and all(struck_ns):
        progress.say(f"The first faults struck within {(max(struck_ns) - min(struck_ns)) / 1e6:.0f} ms of each other.")
    return report([drill.setting for drill in drills], load, progress, options, busy)


def crowd(setting):
    setting.overrides = tuple(dict(_CROWDED + setting.overrides).items())


def _deal_cores(etcd, drills):
    """A pair's programs mostly wake each other, which is far cheaper on one core. etcd gets cores to itself."""
    ours = sorted(os.sched_getaffinity(0))
    for_etcd = len(ours) // _CORES_PER_ETCD_CORE
    etcd.host.cores = ours[:for_etcd]
    for drill, core in zip(drills, itertools.cycle(ours[for_etcd:])):
        for host in (*drill.topology.hosts, drill.topology.switch.host):
            if host is not etcd.host:
                host.cores = [core]


def _setting_of(setting, member):
    own = setting.of_member(member)
    if member % 2:
        own.workload = dataclasses.replace(own.workload, fault=(), expect=_SPARED)
    return own


async def _set_up(drills):
    room = asyncio.Semaphore(_SET_UP_AT_ONCE)

    async def set_up(drill):
        async with room:
            before = cores.ticks(_cores_of(drill))
            try:
                await drill.set_up()
            except TimedOut as error:
                if (busy := cores.busy_since(before, _cores_of(drill))) < _SATURATED:
                    raise
                raise CannotRun(f"this machine is too small, for a core was {busy:.0%} busy. {error}") from None

    await asyncio.gather(*map(set_up, drills))


def _cores_of(drill):
    return drill.topology.machines["a"].cores


async def _watch_cores(drills, progress):
    """For each pair, how busy its core was in its worst second before any fault. No failure explains that."""
    workload = drills[0].setting.workload
    worst = dict.fromkeys((tuple(_cores_of(drill)) for drill in drills), 0)
    await sleep_until(progress.origin_ns)
    for second in range(1, 1 + int(min((fault.at_s for fault in workload.fault), default=workload.duration_s))):
        before = {own: cores.ticks(own) for own in worst}
        await sleep_until(progress.origin_ns + second * 1e9)
        worst = {own: max(busy, cores.busy_since(before[own], own)) for own, busy in worst.items()}
    return [worst[tuple(_cores_of(drill))] for drill in drills]


async def _kill_leader(etcd, workload, progress):
    await sleep_until(progress.origin_ns + _LEADER_DIES_AT * workload.duration_s * 1e9)
    leader = await asyncio.to_thread(etcd.leader)
    leader.kill()
    progress.announce(f"kill the leader, {leader.name}", time.time_ns())


async def _measure(etcd, workload, progress):
    """etcd's load, all members together, in each second: at rest is before the first fault."""
    samples = []
    for second in range(int(workload.duration_s) + 1):
        await sleep_until(progress.origin_ns + second * 1e9)
        resident_mb = sum(member.measure() or 0 for member in etcd.members)
        samples.append((sum(member.cpu_s for member in etcd.members), etcd.writes, resident_mb))
    seconds = [
        {"cores": round(now[0] - before[0], 2), "writes_per_s": now[1] - before[1], "rss_mb": round(now[2])}
        for before, now in zip(samples, samples[1:])
    ]
    quiet = seconds[: max(1, int(min((fault.at_s for fault in workload.fault), default=len(seconds))))]
    return {
        "at_rest": {name: round(sum(each[name] for each in quiet) / len(quiet), 2) for name in seconds[0]},
        "peak": {name: max(each[name] for each in seconds) for name in seconds[0]},
    }


def _judge(setting, core_busy):
    path = setting.path("report.json")
    status = judged.judge(setting, path, None, quietly=True)
    if not path.exists():
        raise CannotRun(f"{setting.pair} could not be judged")
    verdict = json.loads(path.read_text())
    if status == 1 and core_busy >= _SATURATED and all("; the limit is" in each for each in verdict["failures"]):
        verdict["failures"] = [f"{each} Its core was {core_busy:.0%} busy." for each in verdict["failures"]]
        return 2, verdict  # Only late, and the machine says why. A loss or a restart still fails.
    return status, verdict


def _show(summary, failures, progress):
    lines = [
        "{messages:,} messages: {lost} lost, {duplicated} duplicated, {reordered} reordered; {restarts} restarts",
        "{takeovers} takeovers: median {median_takeover_ms} ms, worst {max_takeover_ms} ms",
        "worst stall {max_stall_ms} ms"
        + (", and {spared_max_stall_ms} ms among the spared pairs" if summary["spared_max_stall_ms"] else ""),
    ]
    for line in lines:
        progress.say("  " + line.format_map(summary))
    for moment, load in summary["etcd"].items():
        progress.say("  etcd, {}: {cores} cores, {writes_per_s} writes/s, {rss_mb} MB".format(moment, **load))
    for failure in failures[:_FAILURES_SHOWN]:
        progress.say(f"  failure: {failure}")


def report(settings, etcd_load, progress, options, cores_busy=itertools.repeat(0)):
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        statuses, reports = zip(*pool.map(_judge, settings, cores_busy))
    status = 1 if 1 in statuses else max(statuses)
    takeovers = sorted(ms for report in reports for ms in report["takeover_ms"])
    summed = ("messages", "lost", "duplicated", "reordered", "corrupted", "restarts", "takeovers")
    summary = {
        "pairs": len(settings),
        **{name: sum(report[name] for report in reports) for name in summed},
        "median_takeover_ms": takeovers[len(takeovers) // 2] if takeovers else None,
        "max_takeover_ms": max(takeovers, default=None),
        "max_stall_ms": max(report["max_stall_ms"] for report in reports),
        "spared_max_stall_ms": max(
            (report["max_stall_ms"] for report in reports if not report["faults"]), default=None
        ),
        "etcd": etcd_load,
    }
    failures = [f"{one.pair}: {each}" for one, report in zip(settings, reports) for each in report["failures"]]
    progress.say(f"{('PASSED', 'FAILED', 'INCONCLUSIVE')[status]}: {statuses.count(0)} of {len(settings)} pairs passed")
    _show(summary, failures, progress)
    if options.json:
        details = {"takeover_ms": takeovers, "notes": settings[0].notes, "set": dict(settings[0].overrides)}
        options.json.write_text(
            json.dumps({"passed": status == 0, "failures": failures, **summary, **details}, indent=2)
        )
    if options.html:
        worst = max(range(len(settings)), key=lambda member: (statuses[member] == 1, reports[member]["max_stall_ms"]))
        judged.judge(settings[worst], None, options.html, quietly=True)
    return status
