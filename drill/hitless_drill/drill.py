"""One run, from an empty sandbox to a run folder that the judge can read."""

import asyncio
import json
import time
from collections import Counter

from .errors import CannotRun, DrillFailed
from .faults import timeline
from .faults.injector import Injector
from .players import peers, rogues, tally
from .site import cores
from .site.instruments import Capture
from .site.topology import Topology
from .subjects import configuration
from .subjects.baseline import Baseline
from .subjects.gateway import SingleGateway
from .subjects.pair import Pair
from .waiting import require, sleep_until, until
from .workload import profiles, schedule

_SETUP_TIMEOUT_S = 30
_DRAIN_TIMEOUT_S = 4
_LONGEST_BACK_OFF_S = 64  # Past RFC 9260's RTO.Max.
_POLL_S = 0.25
_FLEET_POLL_S = 1
_HASTY_POLL_S = 0.03  # While the drill is waiting for the answers.


class Drill:
    """Its steps are `set_up`, `play` and `finish`."""

    def __init__(self, setting, arbiter, announce):
        self.setting = setting
        self.topology = Topology(
            setting, setting.workload.peers.count, arbiter and arbiter.host, visitor=bool(setting.rogue)
        )
        if setting.subject == "pair":
            self.subject = Pair(setting, self.topology, announce, arbiter)
        else:
            kind = SingleGateway if setting.subject == "single" else Baseline
            self.subject = kind(setting, self.topology, announce)
        if setting.subject != "baseline":
            self.subject.install(configuration.associations_of(setting))
            self.subject.install_application()
        self._peers, self._peer_descriptions = peers.install(setting, self.topology.peers)
        self._players = [*self._peers, *self.subject.applications.values()]
        self._rogues = setting.rogue and rogues.Rogues(setting, self.topology)
        self._capture = Capture(
            setting,
            [
                (name, port.switch_side)
                for name, host in self.topology.machines.items()
                for port in host.signaling_ports
            ],
            ["--peers", ",".join(port.switch_side for host in self.topology.peers for port in host.signaling_ports)],
        )
        self._instruments = [self._capture, *self.topology.wires.values()]
        self.injector = Injector(self.subject, self._peers)
        self.origin_ns = self.load_end_ns = None
        self._hasty = True

    async def set_up(self):
        """Returns when every association is up."""
        self._scheduled = await self._write_schedules()
        self._polling = asyncio.ensure_future(self._poll())
        await self._start_peers_and_instruments()
        await self.subject.bring_up()
        for peer in self._peers:
            peer.order("open", "open")
        await self._wait_for_associations()
        if self.subject.backends:
            self.subject.backends.deal_schedule()
        self._hasty = False

    async def play(self, origin_ns, play_faults=timeline.play):
        """Offers the load from the given moment, has `play_faults(drill)` strike, and drains."""
        self.origin_ns = origin_ns
        self.load_end_ns = origin_ns + round(self.setting.workload.duration_s * 1e9)
        for player in self._players:
            player.begin(origin_ns)
        mischief = [self._rogues.play(origin_ns, self.load_end_ns)] if self._rogues else []
        await asyncio.gather(self._measure(), play_faults(self), *mischief)
        await self._drain()
        self._end_ns = time.time_ns()
        self._polling.cancel()

    async def finish(self):
        """Stops everything, and writes the manifest."""
        programs = [*self.topology.programs, *self._instruments]
        crashes = [crash for program in programs for crash in program.crashes]
        crashes += self._rogues.report() if self._rogues else []
        await self._tear_down()
        if self.subject.backends:
            self.subject.backends.join_records()
        manifest = self.setting.heading | {"notes": self.setting.notes, "failures": crashes + self.subject.failures}
        self.setting.path("manifest.json").write_text(json.dumps(manifest | self._describe(), indent=1))

    def _describe(self):
        return {
            "seed": self.setting.workload.seed,
            "subject": self.setting.subject,
            "steering": self.setting.workload.network.steering,
            "load_start_ns": self.origin_ns,
            "load_end_ns": self.load_end_ns,
            "end_ns": self._end_ns,
            "associations": self.setting.workload.peers.associations,
            "addresses": {name: self.setting.network.addresses_of(name) for name in self.setting.network.service},
            "peers": self._peer_descriptions,
            "application": {
                "placement": self.setting.workload.application.placement,
                "is_peer": self.setting.through_exec or bool(self.subject.backends),
                "workers": max(len(self.topology.workers), 1),
                "records": self.subject.application_records,
            },
            "scheduled": self._scheduled,
            "hot_association": schedule.hot_association(self.setting.workload),
            "generator_cores_busy": self._cores_busy,
            "wires": [wire.lateness for wire in self.topology.wires.values()],
            "captures": [Capture.FILE],
            "expect": self.setting.workload.expect.given(),
            "faults": [blow.describe() for blow in self.injector.blows],
            "arbiter": self.subject.history,
            "primary": self._primary_usage,
            "machines": {
                name: {"cpu_s": self._used_cpu_s[name], "peak_rss_mb": server.peak_rss_mb}
                for name, server in self.subject.servers.items()
            },
        }

    def tally(self):
        return tally.take(self._peers, self.subject.at_work())

    async def _write_schedules(self):
        setting, workload = self.setting, self.setting.workload
        paths = [peers.inbound_schedule(setting, index) for index in range(workload.peers.count)]
        inbound, outbound = await asyncio.gather(
            asyncio.to_thread(schedule.write_inbound, workload, paths),
            asyncio.to_thread(schedule.write_outbound, workload, peers.outbound_schedule(setting)),
        )
        return {"inbound": inbound} | outbound

    async def _start_peers_and_instruments(self):
        for instrument in self._instruments:
            self.topology.switch.host.start(instrument)
        for host, peer in zip(self.topology.peers, self._peers):
            host.start(peer)
        ours = [*self._instruments, *self._peers]
        try:
            await require(
                lambda: all(each.ready for each in ours), ours, "The peers and instruments were not ready", 120
            )
        except DrillFailed as error:
            raise CannotRun(str(error)) from None

    async def _wait_for_associations(self):
        def up():
            now = self.tally()
            return min(now.up, now.up_at_application)

        wanted = self.setting.workload.peers.associations
        while (so_far := up()) < wanted:
            complaint = f"With {so_far} of {wanted} associations up, no further one came up"
            await require(lambda: up() > so_far, self.topology.programs, complaint, _SETUP_TIMEOUT_S)

    async def _measure(self):
        """Adds up the processor time under load, for each machine and for whichever was the primary at the time."""
        await sleep_until(self.origin_ns)
        first = last = self._usage()
        ticks, primary = cores.ticks(), self.subject.holder("primary").name
        self._primary_usage = Counter()
        for at_ns in (*range(self.origin_ns, self.load_end_ns, round(self._usual_poll_s * 1e9))[1:], self.load_end_ns):
            await sleep_until(at_ns)
            before, last = last, self._usage()
            for name in {primary, primary := self.subject.holder("primary").name}:
                self._primary_usage.update({key: last[name][key] - before[name][key] for key in last[name]})
        self._cores_busy = cores.busy_since(ticks)
        self._used_cpu_s = {name: last[name]["cpu_s"] - first[name]["cpu_s"] for name in last}

    def _usage(self):
        """`cores_s` counts from no particular moment."""
        usage = {}
        for name, server in self.subject.servers.items():
            server.measure()
            usage[name] = {"cpu_s": server.cpu_s}
            if own := self.setting.machine_cores.get(name):
                usage[name]["cores_s"] = len(own) * time.monotonic() - cores.idle_s(own)
        return usage

    @property
    def _usual_poll_s(self):
        return _POLL_S if self.setting.member is None else _FLEET_POLL_S

    async def _drain(self):
        """Waits until all is delivered, or until nothing has moved for longer than a retransmission can take."""
        began_ns, self._hasty = time.time_ns(), True
        live = [player for player in self._players if player.running]
        await until(lambda: all(player.status_asked_ns > began_ns for player in live), 2)
        while not (now := self.tally()).balanced:
            if await until(lambda: self.tally() != now, limit_s := self._drain_timeout_s(now)):
                continue
            # The run has failed, and what is left to find out is whether the messages are lost or late.
            if not (
                now.waiting
                and self._counts_must_agree()
                and await until(lambda: self.tally() != now, _LONGEST_BACK_OFF_S)
            ):
                break
            complaint = f"{now.waiting:,} messages were waiting after the load, and none moved for over {limit_s:g} s."
            self.subject.failures.append(complaint)
        workload = self.setting.workload
        if workload.peers.churn_per_s:  # The counts do not show a close that has only its handshake left to do.
            await asyncio.sleep(
                _DRAIN_TIMEOUT_S if workload.network.loss_percent else 0.2 + workload.network.delay_ms / 200
            )
        limit_s = workload.expect.redundant_s
        if limit_s and self.setting.subject == "pair":  # A machine that came back late has its full time too.
            await until(lambda: not (self.subject.is_in("resyncing") or self.subject.awaits_spare()), limit_s)

    def _counts_must_agree(self):
        """Nothing in this run makes a player forget what it has counted, or count it twice."""
        workload = self.setting.workload
        return (
            self.setting.subject == "pair"
            and workload.expect.restarts == "none"
            and (workload.application.placement, workload.application.workers) == ("remote", 1)
            and not any(blow.fault.target in ("peer", "application") for blow in self.injector.blows)
        )

    def _drain_timeout_s(self, now):
        """A late message must not be taken for a lost one. But once something has died, the counts may never agree."""
        workload = self.setting.workload
        longest_s = _DRAIN_TIMEOUT_S + max(map(profiles.longest_timeout_s, workload.peers.profile))
        allowed_s = _DRAIN_TIMEOUT_S + workload.expect.max_stall_ms / 1000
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
            await asyncio.sleep(_HASTY_POLL_S if self._hasty else self._usual_poll_s)

    async def _tear_down(self):
        """The capture ends first, so that it does not record the farewells."""
        await self._capture.stop(timeout_s=60)
        for server in self.subject.servers.values():
            server.kill()
        for host in self.topology.hosts:
            host.freeze(False)
        await asyncio.gather(*(program.stop() for program in (*self._players, *self.topology.wires.values())))
