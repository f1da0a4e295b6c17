"""Strikes faults and undoes them.

Faults may overlap in any way. So nothing is undone by an opposite action: after each change, the site is brought to the
state that the blows still in force add up to.
"""

import asyncio
import dataclasses
import time

from ..waiting import sleep_until

# A host is made ready this long before its power returns, and no sooner: that takes the kernel's one lock on all
# networks, which the survivor needs during the takeover to adopt an address.
_BOOT_NS = 300_000_000


class Injector:
    def __init__(self, subject, peers):
        self._subject = subject
        self._topology = subject.topology
        self._peers = peers
        self._applications = subject.applications.values()
        self._announce = subject.announce
        self._in_force = []
        self._killed = {}  # The programs that are to be started again, with their hosts.
        self.blows = []

    def strike(self, faults):
        """Strikes the faults together. Returns a future that is done when those that end have ended."""
        blows = [blow for blow in map(self._aim, faults) if blow]  # All before any, as a blow changes the roles.
        self.blows += blows
        self._in_force += blows
        for server in self._subject.servers.values():
            server.measure()  # The kernel's accounts of a process end with it.
        now = time.time_ns()
        for blow in blows:
            blow.begin_ns = now
            self._subject.note_spares(blow, self._in_force)
        self._filter()  # A host falls silent before it dies, so that no FIN or RST tells of its death.
        for blow in blows:
            self._hit(blow)
        self._reconcile()
        if len(self.blows) == len(blows):
            for player in (*self._applications, *self._peers):
                player.order("wake", "wake")  # The idle associations begin with the first fault.
        for blow in blows:
            self._announce(str(blow), now)
        return asyncio.gather(*map(self._see_out, blows))

    def _aim(self, fault):
        blow = self._subject.aim(fault)
        if blow is None:
            self._subject.setting.note(f"Left out, as a {self._subject.setting.subject} has no such part: {fault}.")
        return blow

    def _hit(self, blow):
        host = blow.host
        for program in blow.kills:
            program.kill()
            self._killed[program] = host
        if blow.fault.do == "abort":
            host.programs[0].order("open", "abort")
        elif blow.fault.do == "withhold":
            self._topology.wires["peers"].tell("withhold")

    async def _see_out(self, blow):
        fault = blow.fault
        if fault.do == "switchover":
            await self._switch_over(blow)
        if blow.cuts_power:
            await blow.host.lose_power()
        for program in blow.kills:
            await program.exited()
        if fault.for_s is not None:
            end_ns = blow.begin_ns + fault.for_s * 1e9
            if blow.cuts_power:
                await sleep_until(end_ns - _BOOT_NS)
                await blow.host.boot(wipe=fault.do == "wipe")
            await sleep_until(end_ns)
        if fault.do == "abort":
            blow.host.programs[0].order("open", "open")
        if fault.for_s is not None:
            await self._undo(blow)

    async def _switch_over(self, blow):
        """A refusal is the right answer to a switchover that could not be hitless, and only to that."""
        subject = self._subject
        was_redundant = subject.is_in("redundant")
        if complaint := await subject.switch_over(blow.host):
            hindered = any(other.hinders_switchover_at(blow.begin_ns) for other in self.blows)
            if was_redundant and not hindered:
                subject.failures.append(complaint)
            else:
                subject.setting.note(complaint)

    async def _undo(self, blow):
        self._in_force.remove(blow)
        blow.end_ns = time.time_ns()
        if blow.fault.do == "withhold" and not self._any("withhold"):
            self._topology.wires["peers"].tell("release")
        self._filter()
        self._reconcile()
        self._announce(f"{blow} is undone", blow.end_ns)
        if blow.replaced_ns and self._subject.setting.reclaim:
            await self._subject.reclaim(blow.host)
        if blow.fault.do == "switchover":
            await self.strike([dataclasses.replace(blow.fault, for_s=None)])

    def _filter(self):
        rules = [rule for blow in self._in_force for rule in blow.rules]
        self._subject.prepare_for(self._in_force)
        self._topology.switch.filter(rules)

    def _reconcile(self):
        frozen = {blow.host for blow in self._in_force if blow.freezes}
        for host in self._topology.hosts:
            host.freeze(host in frozen)
        for program, host in list(self._killed.items()):
            if host not in frozen and not any(program in blow.kills for blow in self._in_force):
                host.start(program)
                del self._killed[program]
        for players, do in ((self._applications, "stop-reading"), (self._peers, "peers-stop-reading")):
            for player in players:
                if self._any(do) != player.has_order("stop-reading"):
                    player.order("reading", "stop-reading" if self._any(do) else "resume-reading")

    def _any(self, do):
        return any(blow.fault.do == do for blow in self._in_force)
