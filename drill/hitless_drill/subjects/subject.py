"""What the drill tests: the pair, a single gateway or the baseline. This is the part that they share."""

import random

from ..faults.blow import Blow
from ..site import switch


class Subject:
    """Its machine `a` is the only one, and so is always the primary, unless a subclass says otherwise."""

    def __init__(self, setting, topology, announce):
        self.announce = announce
        self.setting = setting
        self.topology = topology
        self.servers = {}  # The program that speaks SCTP on each machine.
        self.applications = {}  # By the name of the host.
        self.application_records = []
        self.backends = None
        self.history = []  # Of the arbiter's record.
        self.failures = []
        self._random = random.Random(setting.workload.seed)
        self._workers_in_turn = random.Random(setting.workload.seed).sample(topology.workers, len(topology.workers))

    async def bring_up(self):
        raise NotImplementedError

    def is_in(self, state):
        """Whether a fault's `when` holds. Without a mate there is nothing to wait for."""
        return True

    def note_spares(self, blow, in_force):
        """Is told of each blow as it strikes."""

    def roles(self):
        """A few words for the progress display."""
        return ""

    def holder(self, role):
        return self.topology.machines["a"] if role == "primary" else None

    def owner(self):
        """The application that is at work."""
        return max(
            self.applications.values(), key=lambda each: (each.running, each.status["owner"], each.status_asked_ns)
        )

    @property
    def has_workers(self):
        return len(self.topology.workers) > 1

    def at_work(self):
        """The instances that have the associations between them. One that is frozen or cut off has not heard otherwise."""
        if self.backends:
            return list(self.applications.values())
        running = [each for each in self.applications.values() if each.running and each.status["owner"]]
        if not (self.has_workers and running):
            return [self.owner()]
        latest = max(each.status["generation"] for each in running)
        return [each for each in running if each.status["generation"] == latest]

    def aim(self, fault):
        """Returns the blow, or None if this subject has nothing that the fault could hit."""
        if fault.do in ("switchover", "cut-link", "cut-arbiter"):
            return None
        if fault.do == "cut-network":
            machines = self.topology.machines.values()  # The peers do not hear each other anyway.
            return Blow(
                fault, rules=switch.unplugged(*(port for host in machines for port in self._ports(host, fault)))
            )
        if fault.target is None:
            return Blow(fault)
        host, programs = self.locate(fault.target)
        if host is None:
            return None
        blow = Blow(fault, host)
        match fault.do:
            case "kill":
                blow.kills = programs
            case "power-off" | "wipe":
                blow.rules, blow.kills, blow.cuts_power = switch.unplugged(*host.ports), host.programs, True
            case "pause":
                blow.freezes = True
            case "isolate" | "deaf" | "mute":
                blow.rules = switch.unplugged(*host.ports, ways=fault.ways)
            case "cut-peers" if fault.share:
                far = self.peers_cut_off(fault)
                blow.rules = [
                    rule for port in self._ports(host, fault) for rule in switch.cut_off(port, far, fault.ways)
                ]
            case "cut-peers":
                blow.rules = switch.unplugged(*self._ports(host, fault), ways=fault.ways)
            case "cut-management":
                if not host.port("mgmt"):
                    return None
                blow.rules = switch.unplugged(*(port for port in host.ports if port.network == "mgmt"))
        return blow

    def _ports(self, host, fault):
        networks = [network.ports for network in self.setting.network.named(fault.network)]
        return [port for port in host.ports if port.network in networks]

    def peers_cut_off(self, fault):
        """The addresses of the fault's share of the peers. Those of a smaller share are among those of a larger."""
        peers = self.setting.workload.peers
        order = random.Random(self.setting.workload.seed).sample(range(peers.count), peers.count)
        chosen = order[: max(1, round(fault.share * peers.count))]
        return [address for index in chosen for address in self.setting.network.peer(index, peers.addresses)]

    def prepare_for(self, blows):
        """Is told which blows will be in force, just before the switch's rules take effect."""

    def locate(self, target):
        """The target's host, and the programs that `kill` ends there."""
        if target == "peer":
            host = self._random.choice(self.topology.peers)
            return host, host.programs
        if target == "application" and self.has_workers:
            self._workers_in_turn.sort(key=lambda host: self.applications[host.name] not in self.at_work())
            host = self._workers_in_turn.pop(0)
            self._workers_in_turn.append(host)
            return host, [self.applications[host.name]]
        if target == "application":
            name = next(name for name, each in self.applications.items() if each is self.owner())
            return self.topology.machines.get(name, self.topology.application), [self.owner()]
        host = self.holder(target)
        return host, host and [self.servers[host.name]]
