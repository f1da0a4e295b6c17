"""One run, from an empty sandbox to a run folder that the judge can read."""

import asyncio
import dataclasses
import itertools
import time

from . import configuration, peers, profiles, schedule, tally, timeline
from .baseline import Baseline
from .errors import CannotRun, DrillFailed
from .gateway import SingleGateway
from .injector import Injector
from .instruments import Capture
from .pair import Pair
from .topology import Topology
from .waiting import require, sleep_until, until

SUBJECTS = {"pair": Pair, "single": SingleGateway, "baseline": Baseline}

_HEAD_START_NS = 100_000_000  # For every player to hear of the start before it comes.
_SETUP_PATIENCE_S = 30
_DRAIN_PATIENCE_S = 4


class Drill:
    def __init__(self, setting, progress):
        self.setting = setting
        self._progress = progress
        self.topology = Topology(setting, setting.workload.peers.count)
        self.subject = SUBJECTS[setting.subject](setting, self.topology, progress.announce)
        if setting.subject != "baseline":
            self.subject.install(configuration.associations_of(setting))
            self.subject.install_application()
        self._peers, self._peer_descriptions = peers.install(setting, self.topology.peers)
        self._players = [*self._peers, *self.subject.applications.values()]
        self._capture = Capture(setting, self.topology.machines.values(), self.topology.peers)
        self._instruments = [self._capture, *self.topology.wires.values()]
        self.injector = Injector(self.subject, self._peers)
        self.origin_ns = self.load_end_ns = None

    async def run(self, play_faults=None):
        """Returns the run's part of the manifest. `play_faults(drill)` takes the place of the workload's faults."""
        scheduled = await self._write_schedules()
        background = [asyncio.ensure_future(self._poll())]
        await self._set_up()
        self._begin()
        background.append(asyncio.ensure_future(self._show()))
        cpu_s, _ = await asyncio.gather(self._measure(), (play_faults or Drill._play_faults)(self))
        await self._drain()
        end_ns = time.time_ns()
        for task in background:
            task.cancel()
        programs = [*self.topology.programs, *self._instruments]
        crashes = [crash for program in programs for crash in program.crashes]
        await self._tear_down()
        return {
            "failures": crashes + self.subject.failures,
            "load_start_ns": self.origin_ns,
            "load_end_ns": self.load_end_ns,
            "end_ns": end_ns,
            "associations": self.setting.workload.peers.associations,
            "addresses": self.setting.network.service,
            "peers": self._peer_descriptions,
            "application": {
                "placement": self.setting.workload.application.placement,
                "records": self.subject.application_records,
            },
            "scheduled": scheduled,
            "captures": [Capture.FILE],
            "expect": {
                name: value
                for name, value in dataclasses.asdict(self.setting.workload.expect).items()
                if value is not None
            },
            "faults": [blow.describe() for blow in self.injector.blows],
            "arbiter": self.subject.history,
            "machines": {
                name: {"cpu_s": cpu_s[name], "peak_rss_mb": server.peak_rss_mb}
                for name, server in self.subject.servers.items()
            },
        }

    def _tally(self):
        return tally.take(self._peers, self.subject.owner())

    async def _write_schedules(self):
        setting, workload = self.setting, self.setting.workload
        paths = [peers.inbound_schedule(setting, index) for index in range(workload.peers.count)]
        inbound, outbound = await asyncio.gather(
            asyncio.to_thread(schedule.write_inbound, workload, paths),
            asyncio.to_thread(schedule.write_outbound, workload, peers.outbound_schedule(setting)),
        )
        return {"inbound": inbound, "outbound": outbound}

    async def _set_up(self):
        for instrument in self._instruments:
            instrument.start()
        for host, peer in zip(self.topology.peers, self._peers):
            host.start(peer)
        ours = [*self._instruments, *self._peers]
        try:
            await require(
                lambda: all(each.ready for each in ours), ours, "The peers and instruments were not ready", 120
            )
        except DrillFailed as error:
            raise CannotRun(str(error)) from None
        await self.subject.bring_up()
        for peer in self._peers:
            peer.order("open", "open")
        await self._wait_for_associations()

    async def _wait_for_associations(self):
        def up():
            now = self._tally()
            return min(now.up, now.up_at_application)

        wanted = self.setting.workload.peers.associations
        while (so_far := up()) < wanted:
            complaint = f"With {so_far} of {wanted} associations up, no further one came up"
            await require(lambda: up() > so_far, self.topology.programs, complaint, _SETUP_PATIENCE_S)

    def _begin(self):
        self.origin_ns = self._progress.origin_ns = time.time_ns() + _HEAD_START_NS
        self.load_end_ns = self.origin_ns + round(self.setting.workload.duration_s * 1e9)
        for player in self._players:
            player.begin(self.origin_ns)

    async def _play_faults(self):
        await timeline.play(self.setting.workload.fault, self.subject, self.injector, self.origin_ns, self.load_end_ns)

    async def _measure(self):
        """Returns the processor time that each machine's gateway used under load."""
        await sleep_until(self.origin_ns)
        before = self._cpu_s()
        await sleep_until(self.load_end_ns)
        after = self._cpu_s()
        return {name: after[name] - before[name] for name in after}

    def _cpu_s(self):
        for server in self.subject.servers.values():
            server.measure()
        return {name: server.cpu_s for name, server in self.subject.servers.items()}

    async def _drain(self):
        """Waits until all is delivered, or until nothing has moved for longer than a retransmission can take."""
        began_ns = time.time_ns()
        live = [player for player in self._players if player.running]
        await until(lambda: all(player.status_asked_ns > began_ns for player in live), 1)
        while not (now := self._tally()).balanced:
            if not await until(lambda: self._tally() != now, self._drain_patience_s(now)):
                break
        limit_s = self.setting.workload.expect.redundant_s
        if limit_s and self.setting.subject == "pair":  # A machine that came back late has its full time too.
            await until(lambda: not self.subject.is_in("resyncing"), limit_s)

    def _drain_patience_s(self, now):
        """A late message must not be taken for a lost one. But once something has died, the counts may never agree."""
        workload = self.setting.workload
        longest_s = _DRAIN_PATIENCE_S + max(map(profiles.longest_timeout_s, workload.peers.profile))
        allowed_s = _DRAIN_PATIENCE_S + workload.expect.max_stall_ms / 1000
        if now.up < workload.peers.associations:
            return allowed_s
        undisturbed = not now.lost_associations and all(each.running and each.lives == 1 for each in self._players)
        return longest_s if undisturbed else min(longest_s, allowed_s)

    async def _poll(self):
        while True:
            for player in self._players:
                player.ask_status()
            for server in self.subject.servers.values():
                server.measure()
            under_load = self.origin_ns and time.time_ns() < self.load_end_ns
            await asyncio.sleep(0.25 if under_load else 0.03)

    async def _show(self):
        workload = self.setting.workload
        offered = workload.traffic.inbound_per_s + workload.traffic.outbound_per_s
        step_s = 1 if workload.duration_s <= 300 else 30
        for second in itertools.count(0, step_s):
            await sleep_until(self.origin_ns + second * 1e9)
            self._progress.show(self._tally(), offered, self.subject.roles())

    async def _tear_down(self):
        """The capture ends first, so that it does not record the farewells."""
        await self._capture.stop(patience_s=60)
        for server in self.subject.servers.values():
            server.kill()
        for host in self.topology.hosts:
            host.freeze(False)
        await asyncio.gather(*(program.stop() for program in (*self._players, *self.topology.wires.values())))
        for program in self.topology.programs:
            program.kill()
