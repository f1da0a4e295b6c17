"""The pair as the subject. Who holds which role is read from the arbiter's record, never asked of a gateway."""

import asyncio

from ..faults.blow import Blow
from ..site import switch
from ..site.addresses import mate_of
from ..waiting import require, until
from .gateway import SingleGateway

_REDUNDANCY_PATIENCE_S = 30
_REFUSED = 1  # An exit status. No fault excuses any other.


class Pair(SingleGateway):
    def __init__(self, setting, topology, announce, arbiter):
        super().__init__(setting, topology, announce)
        self.arbiter = arbiter
        arbiter.watchers[setting.pair] = self._on_record
        self._life_of = {}  # For each incarnation, which life of its machine's process it was.

    @property
    def _record(self):
        return self.history[-1]["record"]

    async def start_gateways(self):
        programs = self.topology.programs
        for name, host in self.topology.machines.items():
            host.start(self.servers[name])
        await require(lambda: self.history and self.is_in("redundant"), programs, "The pair did not become redundant")

    def is_in(self, state):
        both_run = all(self._runs(name) for name in self.servers)
        protected = both_run and all(self._is_current(self._record[role]) for role in ("primary", "standby"))
        return {"now": True, "redundant": protected, "resyncing": both_run and not self._record["standby"]}[state]

    async def calm(self, duration_s):
        """Waits until the pair has been redundant for so long. If it will not be, that fails the run."""
        while await until(lambda: self.is_in("redundant"), _REDUNDANCY_PATIENCE_S):
            if not await until(lambda: not self.is_in("redundant"), duration_s):
                return True
        self.failures.append(f"The pair was not redundant {_REDUNDANCY_PATIENCE_S} s after a fault had ended.")
        return False

    def roles(self):
        return _describe(self._record) if self.history else ""

    def holder(self, role):
        primary = self._record["primary"]["node"]
        return self.topology.machines[primary if role == "primary" else mate_of(primary)]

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

    def _runs(self, name):
        return self.servers[name].running and not self.topology.machines[name].frozen

    def _is_current(self, member):
        """The record goes on naming a process that has died, until someone changes it."""
        return member and self._life_of[member["node"], member["incarnation"]] == self.servers[member["node"]].lives

    def _on_record(self, record, at_ns):
        for member in filter(None, (record["primary"], record["standby"])):
            self._life_of.setdefault((member["node"], member["incarnation"]), self.servers[member["node"]].lives)
        if self.history and says_the_same(record, self._record):
            return
        self.history.append({"at_ns": at_ns, "record": record})
        self.announce(f"arbiter: {_describe(record)} ({record.get('reason')})", at_ns)


def says_the_same(record, other):
    """A lone primary rewrites the record as a sign of life."""
    return all(record[key] == other[key] for key in ("epoch", "lineage", "primary", "standby"))


def _describe(record):
    standby = f"standby {record['standby']['node']}" if record["standby"] else "no standby"
    return f"epoch {record['epoch']}, primary {record['primary']['node']}, {standby}"
