"""--as ADDRESS: starts what the plan puts on this machine, plays it by the clock, and leaves notes for gather.py.

The machines say nothing to each other about the run. One that has lost power is given the same command again.
"""

import asyncio
import functools
import json
import time
from dataclasses import dataclass, field

from ..errors import CannotRun
from ..players import peers
from ..players.player import Player
from ..site import addresses
from ..site.disk import FolderDisk
from ..site.instruments import Capture
from ..site.program import Program
from ..subjects import arbiters, configuration
from ..subjects.gateway import application_command
from ..waiting import require, sleep_until
from ..workload import schedule
from . import plan as plans
from . import upkeep

_START_AHEAD_S = 30  # Of the load, for the last of the gateways.
_DIAL_AHEAD_S = 6  # Of the load. The pairs must be redundant by then.
_GATEWAYS_OUTLIVE_S = 3  # The players, so that their end is not taken for a fault.


@dataclass
class Here:
    """Takes the place of a Host: this machine itself."""

    name: str
    disk: FolderDisk | None = None
    behind = None
    programs: list = field(default_factory=list)

    @staticmethod
    def start(program):
        program.start()


class Notes:
    """What one launch of one role has to tell the judge. Each line is written at once, as the power may go."""

    def __init__(self, setting, role):
        self._path = setting.path(f"notes/{role}-{time.time_ns()}.jsonl")

    def add(self, **note):
        with open(self._path, "a") as file:
            print(json.dumps(note), file=file)

    def add_crashes(self, programs):
        for program in programs:
            for crash in program.crashes:
                self.add(failure=crash)


async def run(setting, progress, options):
    plan, members = plans.load(options.plan, setting)
    if not options.address:
        progress.say(f"{options.plan} is ready to be copied to every machine.")
        return 0
    disk = options.disk or setting.folder / "disk"
    roles = {name: functools.partial(_gateway, name, disk) for name in addresses.MACHINES}
    roles |= {"peers": _peers, "application": _application}
    work = [
        play(plan, member)
        for role, play in roles.items()
        for member in members
        if plan.address(role, member.member) == options.address
    ]
    if options.address in plan.arbiter:
        work.append(_arbiter(plan, setting, members, options.address, disk))
    if not work:
        raise CannotRun(f"the plan has no role for {options.address}")
    progress.say(f"{len(work)} roles here; the load begins in {plan.start - time.time():.1f} s.")
    await asyncio.gather(*work)
    return 0


def _until(plan, after_start_s):
    return sleep_until((plan.start + after_start_s) * 1e9)


async def _gateway(name, disk, plan, setting):
    nodes = {
        each: {"service": f"{address}/32"}
        | {network: plan.address(f"{each}_{network}", setting.member) for network in ("link", "management")}
        for each, address in setting.network.service.items()
    }
    tables = {"nodes": nodes, "ports": setting.network.gateway_ports, "state_dir": disk / setting.pair / name}
    tables |= {"arbiter": plan.arbiter_settings(setting), **configuration.associations_of(setting)}
    file, notes = configuration.write(setting, name, tables), Notes(setting, name)
    turn_s = plan.turn_s(setting.member)
    roll_s = getattr(plan, f"roll_{name}_s") + turn_s
    rolls = bool(setting.old_gateways) and time.time() < plan.start + roll_s
    gateway = Program(f"gateway on {name}", [setting.hitless(old=rolls), "run", "--config", file], setting.log(name))
    await _until(plan, turn_s - plan.stagger_s - _START_AHEAD_S)
    gateway.start()
    await _until(plan, 0)
    work = [_watch(name, gateway, nodes[name]["management"], notes, plan, setting)]
    if rolls:
        work.append(upkeep.roll(name, gateway, setting.hitless(), file, notes, (plan.start + roll_s) * 1e9))
    await asyncio.gather(*work)
    await _until(plan, setting.workload.duration_s + plan.drain_s + _GATEWAYS_OUTLIVE_S)
    notes.add_crashes([gateway])
    gateway.kill()


async def _watch(name, gateway, address, notes, plan, setting):
    gateway.measure()
    while time.time() < plan.start + setting.workload.duration_s:
        before_s = gateway.cpu_s
        await asyncio.sleep(1)
        gateway.measure()
        verdict = await upkeep.verdict(address, setting.network.gateway_ports["admin"])
        use = {"cpu_s": gateway.cpu_s - before_s, "peak_rss_mb": gateway.peak_rss_mb}
        notes.add(machine=name, **use, verdict=verdict, at_ns=time.time_ns())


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
    await _until(plan, -_DIAL_AHEAD_S)
    for player in players:
        player.order("open", "open")
    await _play(plan, setting, players, notes)
    await capture.stop()
    notes.add_crashes([capture])


async def _application(plan, setting):
    notes, port = Notes(setting, "application"), setting.network.gateway_ports["application"]
    notes.add(scheduled=schedule.write_outbound(setting.workload, peers.outbound_schedule(setting)))
    machines = (plan.address(f"{name}_management", setting.member) for name in addresses.MACHINES)
    gateways = [word for address in machines for word in ("--gateway", f"{address}:{port}")]
    application = Player("application", application_command(setting) + gateways, setting.log("application"))
    application.start()
    await _play(plan, setting, [application], notes)


async def _play(plan, setting, players, notes):
    await _until(plan, -1)
    for player in players:
        player.ask_status()
        player.begin(round(plan.start * 1e9))
    await _until(plan, 0)
    up, wanted = sum(player.status["up"] for player in players), setting.workload.peers.associations
    if up != wanted:
        notes.add(failure=f"A second before the load, {up} of {wanted} associations were up at {players[0].name}.")
    await _until(plan, setting.workload.duration_s + plan.drain_s + 1)
    notes.add_crashes(players)
    await asyncio.gather(*(player.stop() for player in players))


async def _arbiter(plan, setting, members, address, disk):
    host = Here("arbiter", FolderDisk(disk / "arbiter"))
    is_new = not host.disk.path.exists()
    host.disk.path.mkdir(parents=True, exist_ok=True)
    if len(plan.arbiter) == 1:
        arbiter = arbiters.EmbeddedArbiter(setting, host, address)
    else:
        password = configuration.key_file(setting, "etcd").read_text()
        arbiter = arbiters.EtcdArbiter(setting, host, plan.arbiter, address, password)
    notes = [Notes(member, f"arbiter-{address}") for member in members]
    for member, own in zip(members, notes):
        arbiter.watchers[member.pair] = lambda record, at_ns, own=own: own.add(record=record, at_ns=at_ns)
    await arbiter.bring_up()
    if is_new and address in plan.arbiter[2:]:
        await asyncio.to_thread(arbiter.add_users, [member.pair for member in members])
    await _until(plan, setting.workload.duration_s + plan.drain_s + _GATEWAYS_OUTLIVE_S)
    notes[0].add_crashes(host.programs)
