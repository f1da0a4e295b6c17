"""The pair as the subject. Who holds which role is read from the arbiter's record, never asked of a gateway."""

import asyncio

from ..faults.blow import Blow
from ..site import switch
from ..site.addresses import mate_of
from ..waiting import require, until
from . import spares
from .gateway import SingleGateway

_REDUNDANCY_TIMEOUT_S = 30
_REFUSED = 1  # An exit status. No fault excuses any other.


class Pair(SingleGateway):
    def __init__(self, setting, topology, announce, arbiter):
        super().__init__(setting, topology, announce)
        self.arbiter = arbiter
        arbiter.watchers[setting.pair] = self._on_record
        self._life_of = {}  # For each incarnation, which life of its machine's process it was.
        self._replaceable = []  # The blows that have struck a side's holder.

    @property
    def _record(self):
        return self.history[-1]["record"]

    async def start_gateways(self):
        programs = self.topology.programs
        for name in self.sides:
            self.topology.machines[name].start(self.servers[name])
        await require(lambda: self.history and self.is_in("redundant"), programs, "The pair did not become redundant")
        for name in self.topology.spares:
            host = self.topology.machines[name]
            host.start(self.servers[name])
            await require(lambda: spares.is_idle(host, self.setting), programs, f"The spare {name} was not ready")

    def is_in(self, state):
        both_run = all(self._runs(name) for name in self._record["holders"].values())
        protected = both_run and all(self._is_current(self._record[role]) for role in ("primary", "standby"))
        return {"now": True, "redundant": protected, "resyncing": both_run and not self._record["standby"]}[state]

    async def calm(self, duration_s):
        """Waits until the pair has been redundant for so long. If it will not be, that fails the run."""
        while await until(lambda: self.is_in("redundant"), _REDUNDANCY_TIMEOUT_S):
            if not await until(lambda: not self.is_in("redundant"), duration_s):
                return True
        self.failures.append(f"The pair was not redundant {_REDUNDANCY_TIMEOUT_S} s after a fault had ended.")
        return False

    def roles(self):
        return _describe(self._record) if self.history else ""

    def holder(self, role):
        primary = self._record["primary"]["side"]
        return self.topology.machines[self._record["holders"][primary if role == "primary" else mate_of(primary)]]

    def note_spares(self, blow, in_force):
        """Says in the blow whether a spare could take its machine's place."""
        if not self.topology.spares:
            return
        holders = self._record["holders"].values()
        troubled = {each.host.name for each in in_force if each.host}
        idle = [name for name in self.servers if name not in holders and name not in troubled and self._runs(name)]
        if blow.host and blow.host.name in holders:
            blow.spare_waits = bool(idle) and spares.could_replace(blow)
            self._replaceable.append(blow)

    def awaits_spare(self):
        return any(blow.spare_waits and not (blow.replaced_ns or blow.end_ns) for blow in self._replaceable)

    def aim(self, fault):
        primary, standby = (self.holder(role).port("link") for role in ("primary", "standby"))
        if fault.do == "switchover":
            return Blow(fault, self.holder("primary"))
        if fault.do == "cut-link":
            rules = {"to-standby": switch.deaf(standby), "to-primary": switch.deaf(primary)}
            return Blow(fault, rules=rules.get(fault.one_way) or switch.unplugged(primary))
        if fault.do == "cut-arbiter":
            host, _ = self.locate(fault.target)
            ours, arbiters = host.port("mgmt"), self.topology.arbiter_port
            return Blow(fault, host, switch.blocked(ours, arbiters) + switch.blocked(arbiters, ours))
        return super().aim(fault)

    def locate(self, target):
        return (self.topology.arbiter, self.arbiter.host.programs) if target == "arbiter" else super().locate(target)

    async def switch_over(self, host):
        """Returns the command's complaint, if it was refused or not confirmed."""
        command = self.servers[host.name].command[0], "switchover", "--config", self.configurations[host.name]
        status, output = await asyncio.to_thread(host.run, *command)
        complaint = f"`hitless switchover` on {host.name} ended with status {status}: {output}"
        if status not in (0, _REFUSED):
            self.failures.append(complaint)
        return complaint if status == _REFUSED else None

    async def reclaim(self, host):
        if host.name not in self.sides:
            return
        await until(lambda: spares.is_idle(host, self.setting) and self.is_in("redundant"), _REDUNDANCY_TIMEOUT_S)
        command = self.servers[host.name].command[0], "reclaim", "--config", self.configurations[host.name]
        status, output = await asyncio.to_thread(host.run, *command)
        if status != 0:
            self.failures.append(f"`hitless reclaim` on {host.name} ended with status {status}: {output}")

    def _runs(self, name):
        return self.servers[name].running and not self.topology.machines[name].frozen

    def _is_current(self, member):
        """The record goes on naming a process that has died, until someone changes it."""
        return member and self._life_of[member["node"], member["incarnation"]] == self.servers[member["node"]].lives

    def _on_record(self, record, at_ns):
        record = spares.by_machine(record)
        for side, holder in record["holders"].items():
            if self.history and holder != self._record["holders"][side]:
                self._on_replaced(side, holder, at_ns)
        for member in filter(None, (record["primary"], record["standby"])):
            self._life_of.setdefault((member["node"], member["incarnation"]), self.servers[member["node"]].lives)
        if self.history and says_the_same(record, self._record):
            return
        self.history.append({"at_ns": at_ns, "record": record})
        self.announce(f"arbiter: {_describe(record)} ({record.get('reason')})", at_ns)

    def _on_replaced(self, side, holder, at_ns):
        self.topology.seat(holder, side)
        self.announce(f"arbiter: {holder} holds side {side}", at_ns)
        for blow in self._replaceable:
            if blow.host.name == self._record["holders"][side] and not (blow.replaced_ns or blow.end_ns):
                blow.replaced_ns = at_ns


def says_the_same(record, other):
    """A lone primary rewrites the record as a sign of life."""
    return all(record.get(key) == other.get(key) for key in ("epoch", "lineage", "primary", "standby", "holders"))


def _describe(record):
    standby = f"standby {record['standby']['node']}" if record["standby"] else "no standby"
    return f"epoch {record['epoch']}, primary {record['primary']['node']}, {standby}"
