"""--as ADDRESS: starts what the plan puts on this machine, plays it by the clock, and leaves notes for gather.py.

The machines say nothing to each other about the run. One that has lost power is given the same command again.
"""

import asyncio
import functools
import time

from ..errors import CannotRun
from ..players import peers
from ..players.player import Player
from ..site import addresses
from ..site.instruments import Capture
from ..subjects.gateway import application_command
from ..waiting import require
from ..workload import schedule
from . import arbiter, gateways, outage
from . import plan as plans
from .machine import Here, Notes


async def run(setting, progress, options):
    plan, members = plans.load(options.plan, setting)
    if not options.address:
        progress.say(f"{options.plan} is ready to be copied to every machine.")
        return 0
    disk = options.disk or setting.folder / "disk"
    roles = {name: functools.partial(gateways.play, name, disk) for name in addresses.MACHINES}
    roles |= {"peers": _peers, "application": _application}
    work = [
        play(plan, member)
        for role, play in roles.items()
        for member in members
        if plan.address(role, member.member) == options.address
    ]
    if options.address in plan.arbiter:
        work.append(arbiter.play(plan, setting, members, options.address, disk))
    if options.address in plan.spares:
        work.append(gateways.play_spare(plan, setting, members, options.address, disk))
    if not work:
        raise CannotRun(f"the plan has no role for {options.address}")
    progress.say(f"{len(work)} roles here; the load begins in {plan.start - time.time():.1f} s.")
    with outage.firewall(plan, options.address):
        await asyncio.gather(*work)
    return 0


async def _peers(plan, setting):
    workload, notes = setting.workload, Notes(setting, "peers")
    paths = [peers.inbound_schedule(setting, index) for index in range(workload.peers.count)]
    notes.add(scheduled={"inbound": schedule.write_inbound(workload, paths)})
    players, descriptions = peers.install(setting, [Here(f"peer{index}") for index in range(workload.peers.count)])
    notes.add(peers=descriptions)
    capture = Capture(setting, setting.network.service.items(), ["--at-peers", setting.network.udp_port])
    for program in (capture, *players):
        program.start()
    await require(lambda: capture.ready, [capture], "The capture was not ready")
    await plan.until(plan.dial_s * (setting.member / plan.all_pairs / 2 - 1))
    for player in players:
        player.order("open", "open")
    await _play(plan, setting, players, notes)
    await capture.stop()
    notes.add_crashes([capture])


async def _application(plan, setting):
    notes, port = Notes(setting, "application"), plan.ports_of(setting.member)["application"]
    notes.add(scheduled=schedule.write_outbound(setting.workload, peers.outbound_schedule(setting)))
    machines = (plan.address(f"{name}_management", setting.member) for name in addresses.MACHINES)
    gateways = [word for address in machines for word in ("--gateway", f"{address}:{port}")]
    application = Player("application", application_command(setting) + gateways, setting.log("application"))
    application.start()
    await _play(plan, setting, [application], notes)


async def _play(plan, setting, players, notes):
    await plan.until(-1)
    for player in players:
        player.ask_status()
        player.begin(round(plan.start * 1e9))
    await plan.until(0)
    up, wanted = sum(player.status["up"] for player in players), setting.workload.peers.associations
    if up != wanted:
        notes.add(failure=f"A second before the load, {up} of {wanted} associations were up at {players[0].name}.")
    await plan.until(setting.workload.duration_s + plan.drain_s + 1)
    notes.add_crashes(players)
    await asyncio.gather(*(player.stop() for player in players))
