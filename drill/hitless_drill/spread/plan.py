"""The plan: which address has which role, and what happens when. drill/README.md has an example."""

import collections
import ipaddress
import tomllib
from dataclasses import dataclass, replace

from ..errors import CannotRun
from ..site import addresses
from ..subjects import arbiters, configuration
from ..waiting import sleep_until
from ..workload import workload as workloads
from ..workload.schema import BadKey, integer, key, positive, read, table, tables

_GATEWAY_PORTS = ("sctp_udp", "link", "application", "admin")
_FIRST_GATEWAY_PORT = 7500
_FIRST_PEER_UDP_PORT = 12000


def _addresses(value):
    if not isinstance(value, list) or not value:
        raise ValueError("must be an array of IPv4 addresses")
    return tuple(str(ipaddress.IPv4Address(each)) for each in value)


def _require(settings, *names):
    for name in names:
        if not getattr(settings, name):
            raise BadKey([name], "is missing")


@dataclass(frozen=True)
class Group:
    """Pairs with one workload. They are dealt in turn to the addresses of each role."""

    pairs: int = key(1, integer(1, 500))
    workload: str | None = key(None, str)  # A file in the plan's folder, in place of the command's.
    a: tuple = key((), _addresses)
    b: tuple = key((), _addresses)
    a_link: tuple = key((), _addresses)  # The same machines, on the other two networks.
    b_link: tuple = key((), _addresses)
    a_management: tuple = key((), _addresses)
    b_management: tuple = key((), _addresses)
    peers: tuple = key((), _addresses)
    application: tuple = key((), _addresses)

    def __post_init__(self):
        _require(self, "a", "b", "a_link", "b_link", "a_management", "b_management", "peers", "application")


@dataclass(frozen=True)
class Span:
    at_s: float = key(10, positive)
    for_s: float = key(20, positive)

    @property
    def end_s(self):
        return self.at_s + self.for_s


@dataclass(frozen=True)
class Outage(Span):
    machines: tuple = key((), _addresses)


@dataclass(frozen=True)
class Plan(Group):
    start: float = key(0, positive)  # Of the load, in seconds since 1970.
    dial_s: float = key(6, positive)  # Before the load. The pairs must be redundant by then.
    drain_s: float = key(8, positive)
    arbiter: tuple = key((), _addresses)  # One for the embedded arbiter, three for etcd.
    spares: tuple = key((), _addresses)
    group: tuple = tables(Group)  # Further pairs.
    outage: Outage = table(Outage)
    roll: tuple = tables(Span)

    def __post_init__(self):
        super().__post_init__()
        _require(self, "start", "arbiter")
        if len(self.arbiter) not in (1, 3):
            raise BadKey(["arbiter"], "must be one address, for the embedded arbiter, or three, for etcd")
        if any({*group.peers, *group.application} & set(self.outage.machines) for group in self.groups):
            raise BadKey(["outage", "machines"], "must spare the peers and the applications, which keep the record")
        if any({*group.a, *group.b} & set(self.spares) for group in self.groups):
            raise BadKey(["spares"], "must not be a pair's machine, from which a spare would take the addresses")
        if self.outage.machines and any(each % 1 for each in (self.start, self.outage.at_s, self.outage.for_s)):
            raise BadKey(["outage"], "its times, and the start, must be whole seconds")
        free_s = self.outage.end_s if self.outage.machines else 0
        for index, roll in enumerate(self.roll):
            if roll.at_s < free_s:
                raise BadKey(["roll", index, "at_s"], f"must follow the outage and the rolls before it, at {free_s} s")
            free_s = roll.end_s

    @property
    def groups(self):
        return (self, *self.group)

    @property
    def all_pairs(self):
        return sum(group.pairs for group in self.groups)

    @property
    def gateway_ports(self):
        return range(_FIRST_GATEWAY_PORT, _FIRST_GATEWAY_PORT + len(_GATEWAY_PORTS) * self.all_pairs)

    def ports_of(self, pair):
        return dict(zip(_GATEWAY_PORTS, self.gateway_ports[len(_GATEWAY_PORTS) * pair :]))

    def address(self, role, pair):
        for group in self.groups:
            if pair < group.pairs:
                choices = getattr(group, role)
                return choices[pair % len(choices)]
            pair -= group.pairs

    def time_ns(self, after_start_s):
        return round((self.start + after_start_s) * 1e9)

    def until(self, after_start_s):
        return sleep_until(self.time_ns(after_start_s))

    def until_over(self, workload):
        """The servers outlive the players, so that their end is not taken for a fault."""
        return self.until(workload.duration_s + self.drain_s + 3)

    def arbiter_settings(self, keys):
        if len(self.arbiter) == 1:
            return arbiters.embedded_settings(self.arbiter[0])
        return arbiters.etcd_settings(self.arbiter, keys)


class SharedAddresses:
    """Takes the place of addresses.PeersNetwork where a machine has one address for all that runs on it."""

    routed = False

    def __init__(self, plan, pair, earlier_peers):
        self.service = {name: plan.address(name, pair) for name in addresses.MACHINES}
        self.udp_port = plan.ports_of(pair)["sctp_udp"]
        self._peers = plan.address("peers", pair)
        self._first_udp_port = _FIRST_PEER_UDP_PORT + earlier_peers

    def addresses_of(self, *machines):
        return [self.service[machine] for machine in machines]

    def peer(self, index, count):
        return (self._peers,)

    def peer_udp_port(self, peer):
        return self._first_udp_port + peer

    def peer_port(self, association, peers):
        return addresses.FIRST_PEER_PORT + association


def load(folder, setting):
    """Returns the plan and each pair's setting. Makes the keys that are missing."""
    path = folder / "plan.toml"
    text = path.read_text()
    try:
        plan = read(Plan, tomllib.loads(text))
    except tomllib.TOMLDecodeError as error:
        raise CannotRun(f"{path}: {error}") from None
    except BadKey as error:
        raise CannotRun(error.describe(path, text)) from None
    for name in ("pair", "application"):
        configuration.key_file(setting, name)
    if len(plan.arbiter) > 1:
        arbiters.make_certificates(plan.arbiter, setting.keys)
    return plan, _members(plan, setting)


def _members(plan, setting):
    members, peers_on = [], collections.Counter()
    for group in plan.groups:
        workload = setting.workload
        if group.workload:
            own = workloads.load(setting.plan / group.workload)
            workload = replace(workload, peers=own.peers, traffic=own.traffic)
        _check_workload(workload)
        for pair in range(len(members), len(members) + group.pairs):
            member = replace(setting, workload=workload).of_member(pair)
            member.network = SharedAddresses(plan, pair, peers_on[plan.address("peers", pair)])
            peers_on[plan.address("peers", pair)] += workload.peers.count
            members.append(member)
    return members


def _check_workload(workload):
    peers = workload.peers
    plain = (peers.stack, peers.transport, peers.addresses, peers.initiator) == ("usrsctp", "udp", 1, "peer")
    if (
        not plain
        or workload.network != workloads.Network()
        or workload.application != workloads.Application()
        or workload.traffic.idle_share
    ):
        raise CannotRun(
            "on separate machines the peers are usrsctp, dial over UDP from one address and are never idle, "
            "the application is remote, and the network is as it is"
        )
