"""The roles of a gateway and of a spare."""

import asyncio
import json
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

from ..errors import DrillFailed
from ..setting import Setting
from ..site import addresses, linux
from ..site.program import Program
from ..subjects import configuration
from . import outage
from .machine import Notes
from .plan import Plan

_PATIENCE_S = 30  # For protection, unless the workload has a limit, and for a gateway to stop.
_POLL_S = 0.5


async def play(name: str, disk: Path, plan: Plan, setting: Setting) -> None:
    await _Gateway(name, disk, plan, setting).play()


class _Gateway:
    def __init__(self, name: str, disk: Path, plan: Plan, setting: Setting) -> None:
        self._name, self._plan, self._setting = name, plan, setting
        self._notes = Notes(setting, name)
        self._file = configuration.write(setting, name, _tables(plan, setting, disk / setting.pair / name))
        command = [setting.hitless(old=True), "run", "--config", self._file]
        self._program = Program(f"gateway on {name}", command, setting.log(name))

    async def play(self) -> None:
        measuring = asyncio.create_task(self._measure())
        try:
            if self._setting.network.service[self._name] in self._plan.outage.machines:
                await self._suffer_outage()
            else:
                self._program.start()
            for number, roll in enumerate(self._plan.roll):
                await self._plan.until(roll.at_s + roll.for_s * self._place_in_roll())
                await self._change_to(self._setting.hitless(old=number % 2 == 1))
        except DrillFailed as error:
            self._notes.add(failure=str(error))
        await asyncio.gather(measuring, self._plan.until_over(self._setting.workload))
        self._notes.add_crashes([self._program])
        self._notes.add(finished=self._name)
        self._program.kill()

    async def _suffer_outage(self) -> None:
        if outage.is_ahead(self._plan):
            self._program.start()
            await outage.until_dark(self._plan)
            self._program.kill()
            self._notes.add_crashes([self._program])
        await self._plan.until(self._plan.outage.end_s)
        shutil.rmtree(self._setting.scratch(self._name), ignore_errors=True)  # A boot empties `run_dir`.
        self._program.start()
        await self._await_protection("outage", self._plan.time_ns(self._plan.outage.end_s))

    def _place_in_roll(self) -> float:
        """The machines b take their turns in the first quarter of a roll, and the machines a in the third."""
        return (0.5 if self._name == "a" else 0) + (self._setting.member or 0) / self._plan.all_pairs / 4

    async def _change_to(self, build: Path) -> None:
        """As docs/deployment.md tells an operator to upgrade a machine."""
        self._notes.add(fault={"do": "switchover", "target": None, "host": self._name, "begin_ns": time.time_ns()})
        if complaint := await self._command("drain"):
            raise DrillFailed(f"`hitless drain` on {self._name} failed: {complaint}")
        restart = {"do": "kill", "target": "standby", "host": self._name, "begin_ns": time.time_ns()}
        await self._program.stop(_PATIENCE_S)
        self._program.command[0], back_ns = str(build), time.time_ns()
        self._program.start()
        self._notes.add(fault=restart | {"end_ns": back_ns})
        await self._await_protection("roll", back_ns)

    async def _await_protection(self, event: str, back_ns: int) -> None:
        """The judge sees when the record names a standby. The pair's own word also covers its self-tests."""
        limit_s = self._setting.workload.expect.redundant_s or _PATIENCE_S
        while True:
            await asyncio.sleep(_POLL_S)
            complaint = await self._command("status")
            waited_s = (time.time_ns() - back_ns) / 1e9
            if waited_s > limit_s:
                raise DrillFailed(f"{self._name} was not protected within {limit_s} s of the {event}. {complaint}")
            if not complaint:
                return self._notes.add(event=event, protected_after_s=waited_s)

    async def _command(self, verb: str) -> str:
        """Returns the first line of its complaint, if it fails."""
        command = [self._program.command[0], verb, "--config", self._file]
        done = await asyncio.to_thread(lambda: subprocess.run(command, capture_output=True, text=True))
        return f"({done.returncode}) {done.stderr or done.stdout}".splitlines()[0] if done.returncode else ""

    async def _measure(self) -> None:
        program = self._program
        await self._plan.until(0)
        program.measure()
        while time.time_ns() < self._plan.time_ns(self._setting.workload.duration_s):
            before_s = program.cpu_s
            await asyncio.sleep(1)
            program.measure()
            self._notes.add(machine=self._name, cpu_s=program.cpu_s - before_s, peak_rss_mb=program.peak_rss_mb)


async def play_spare(plan: Plan, setting: Setting, members: list[Setting], address: str, disk: Path) -> None:
    """It watches every pair, which is what a spare costs etcd. No side is offered to it, since no address can move."""
    name, files = f"spare{plan.spares.index(address)}", []
    interfaces = {f"{each}_interface": _interface_to(plan.address(f"a_{each}", 0)) for each in ("link", "management")}
    towards_peers = _interface_to(plan.a[0])
    for member in members:
        tables = _tables(plan, member, disk / name) | {"spares": interfaces, "run_dir": setting.scratch(name)}
        for node in tables["nodes"].values():
            node["interface"] = towards_peers
        files.append(configuration.write(member, name, tables | {"node": addresses.MACHINES[0]}))
    spare = Program(name, [setting.hitless(old=True), "spare", "--name", name, *files], setting.log(name))
    spare.start()
    await plan.until_over(setting.workload)
    Notes(members[0], name).add_crashes([spare])


def _interface_to(address: str) -> str:
    return json.loads(linux.run("ip", "-json", "route", "get", address))[0]["dev"]


def _tables(plan: Plan, setting: Setting, state: Path) -> dict[str, Any]:
    nodes = {
        name: {"service": f"{address}/32"}
        | {network: plan.address(f"{name}_{network}", setting.member) for network in ("link", "management")}
        for name, address in setting.network.service.items()
    }
    tables = {"nodes": nodes, "ports": plan.ports_of(setting.member), "state_dir": state}
    return tables | {"arbiter": plan.arbiter_settings(setting.keys), **configuration.associations_of(setting)}
