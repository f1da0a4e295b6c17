"""The ordinary kind of run: one subject, one workload, and the judge's verdict."""

import asyncio
import subprocess
import time

from ..drill import Drill
from ..subjects.arbiters import ARBITERS
from . import status_log


async def run(setting, progress, options, play_faults):
    progress.say(introduce(setting, f"the {setting.subject}"))
    arbiter = ARBITERS[setting.arbiter](setting) if setting.subject == "pair" else None
    drill = Drill(setting, arbiter, progress.announce)
    if arbiter:
        await arbiter.bring_up()
    await drill.set_up()
    progress.origin_ns = choose_origin(pairs=1)
    asking = asyncio.ensure_future(status_log.keep(drill, progress.origin_ns, options.status))
    await play([drill], progress, play_faults)
    asking.cancel()
    await drill.finish()
    status = judge(setting, options.json, options.html)
    if status != 0 and not options.keep:
        progress.say("To see the logs and records of a run, give it --keep DIR.")
    return status


def introduce(setting, subject):
    workload, peers, traffic = setting.workload, setting.workload.peers, setting.workload.traffic
    return (
        f"{setting.heading['workload']} on {subject}, seed {workload.seed}, scale {setting.heading['scale']:g}: "
        f"{peers.count} peers, {peers.associations:,} associations, {traffic.inbound_per_s:,.0f} messages/s in and "
        f"{traffic.outbound_per_s:,.0f} out for {workload.duration_s:g} s"
    )


def choose_origin(pairs):
    """Far enough ahead for every player to hear of the start before it comes."""
    return time.time_ns() + (100 + pairs) * 1_000_000


async def play(drills, progress, play_faults):
    following = asyncio.ensure_future(progress.follow(drills))
    await asyncio.gather(*(drill.play(progress.origin_ns, play_faults) for drill in drills))
    following.cancel()


def judge(setting, json, html, quietly=False):
    command = [setting.tool("hitless-judge"), setting.folder]
    for flag, path in (("--json", json), ("--html", html)):
        command += [flag, path] if path else []
    status = subprocess.run(command, stdout=subprocess.DEVNULL if quietly else None).returncode
    return status if status in (0, 1) else 2
