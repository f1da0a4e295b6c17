"""A host on the peers' network that misbehaves while the load lasts. It is no part of the record."""

import asyncio
from typing import NamedTuple

from ..site import addresses
from ..site.program import Program
from ..waiting import sleep_until

AS_PEER = ("renege", "gaps", "crumbs", "hoard", "ping")
AS_STRANGER = ("stray", "forge", "init")
_FIRST_PORT = 1000
_PORTS_EACH = 100
_LEAST_SHARE_OF_RATE = 0.9


class Plan(NamedTuple):
    misdeeds: tuple  # All at once, sharing the rate.
    mbit_s: float  # Towards each machine.


class Rogue(Program):
    talks = True
    mbit_s = 0.0  # These two are known once it has stopped.
    associations = 0

    def on_line(self, line):
        mbit_s, associations = line.split()
        self.mbit_s, self.associations = float(mbit_s), int(associations)


class Rogues:
    """One program for each misdeed and machine, so that whichever machine serves bears the whole rate."""

    def __init__(self, setting, topology):
        self._setting, self._host = setting, topology.visitor
        service = setting.network.networks[0].service
        self._machines = [name for name in topology.machines if name in service]
        self._programs = {}
        for misdeed in setting.rogue.misdeeds:
            for machine in self._machines:
                name = f"rogue-{misdeed}-{machine}"
                self._programs[misdeed, machine] = Rogue(
                    name, self._command(misdeed, service[machine]), setting.log(name)
                )
        self._host.programs.extend(self._programs.values())

    def _command(self, misdeed, gateway):
        setting = self._setting
        command = [setting.tool("hitless-rogue"), misdeed, "--gateway", gateway, "--port", addresses.SCTP_PORT]
        command += ["--first-port", _FIRST_PORT + _PORTS_EACH * len(self._programs)]
        command += ["--mbit-s", setting.rogue.mbit_s / len(setting.rogue.misdeeds)]
        return command + (["--udp-port", setting.network.udp_port] if setting.workload.peers.transport == "udp" else [])

    async def play(self, origin_ns, end_ns):
        await sleep_until(origin_ns)
        for program in self._programs.values():
            self._host.start(program)
        await sleep_until(end_ns)
        await asyncio.gather(*(program.stop() for program in self._programs.values()))

    def report(self):
        """Notes what was done. Returns a sentence for each way in which the run proved less than it was to."""
        plan, shortfalls = self._setting.rogue, []
        for machine in self._machines:
            mbit_s = sum(self._programs[misdeed, machine].mbit_s for misdeed in plan.misdeeds)
            self._setting.note(f"A rogue sent machine {machine} {mbit_s:.0f} Mbit/s of {', '.join(plan.misdeeds)}.")
            if mbit_s < _LEAST_SHARE_OF_RATE * plan.mbit_s:
                shortfalls.append(f"The rogue reached only {mbit_s:.0f} of {plan.mbit_s:g} Mbit/s towards {machine}.")
        for (misdeed, machine), program in self._programs.items():
            if misdeed in AS_PEER and not program.associations:
                shortfalls.append(f"The rogue opened no association for {misdeed} through machine {machine}.")
        return shortfalls
