"""The plan: which address has which role, and when the load begins. drill/README.md has an example."""

import ipaddress
import tomllib
from dataclasses import dataclass, replace

from ..errors import CannotRun
from ..modes import fleet
from ..site import addresses
from ..subjects import arbiters, configuration
from ..workload.schema import BadKey, integer, key, number, positive, read
from ..workload.workload import Application, Network

_GATEWAY_PORTS = ("sctp_udp", "link", "application", "admin")
_FIRST_GATEWAY_PORT = 7500
_FIRST_PEER_UDP_PORT = 12000


def _addresses(value):
    if not isinstance(value, list) or not value:
        raise ValueError("must be an array of IPv4 addresses")
    return tuple(str(ipaddress.IPv4Address(each)) for each in value)


@dataclass(frozen=True)
class Plan:
    start: float = key(0, positive)  # Of the load, in seconds since 1970.
    drain_s: float = key(8, positive)
    pairs: int = key(1, integer(1, 500))  # Dealt in turn to the addresses of each role.
    busy_pairs: int = key(500, integer(0, 500))  # The first so many have the workload's rates,
    quiet_share: float = key(0.01, number(0, 1))  # and the others this share of them.
    stagger_s: float = key(0, number())  # The pairs start, and later roll, one after another over this time.
    roll_a_s: float = key(5, positive)  # With --upgrade-from: when the machines `a` begin to roll,
    roll_b_s: float = key(15, positive)  # and when the others do.
    a: tuple = key((), _addresses)
    b: tuple = key((), _addresses)
    a_link: tuple = key((), _addresses)  # The same machines, on the other two networks.
    b_link: tuple = key((), _addresses)
    a_management: tuple = key((), _addresses)
    b_management: tuple = key((), _addresses)
    peers: tuple = key((), _addresses)
    application: tuple = key((), _addresses)
    arbiter: tuple = key((), _addresses)  # One for the embedded arbiter, three for etcd.

    def __post_init__(self):
        for name, value in vars(self).items():
            if value == () or (name, value) == ("start", 0):
                raise BadKey([name], "is missing")
        if len(self.arbiter) not in (1, 3):
            raise BadKey(["arbiter"], "must be one address, for the embedded arbiter, or three, for etcd")

    def address(self, role, pair):
        choices = getattr(self, role)
        return choices[pair % len(choices)]

    def turn_s(self, pair):
        return self.stagger_s * pair / self.pairs

    def arbiter_settings(self, setting):
        if len(self.arbiter) == 1:
            return arbiters.embedded_settings(self.arbiter[0])
        login = {"user": setting.pair, "password_file": configuration.key_file(setting, "etcd")}
        return arbiters.etcd_settings(self.arbiter, setting.keys) | login


class SharedAddresses:
    """Takes the place of addresses.PeersNetwork where a machine has one address for all that runs on it."""

    routed = False

    def __init__(self, plan, pair, peer_count):
        self.service = {name: plan.address(name, pair) for name in addresses.MACHINES}
        first = _FIRST_GATEWAY_PORT + len(_GATEWAY_PORTS) * pair
        self.gateway_ports = {name: first + offset for offset, name in enumerate(_GATEWAY_PORTS)}
        self.udp_port = self.gateway_ports["sctp_udp"]
        self._peers = plan.address("peers", pair)
        self._first_udp_port = _FIRST_PEER_UDP_PORT + pair * peer_count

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
    _check_workload(setting.workload)
    for name in ("pair", "application", "etcd"):
        configuration.key_file(setting, name)
    if len(plan.arbiter) > 1:
        arbiters.make_certificates(plan.arbiter, setting.keys)
    if plan.pairs > 1:
        fleet.crowd(setting)
    members = [setting.of_member(pair) for pair in range(plan.pairs)]
    for member in members:
        member.network = SharedAddresses(plan, member.member, setting.workload.peers.count)
        if member.member >= plan.busy_pairs:
            member.workload = replace(member.workload, traffic=member.workload.scaled(plan.quiet_share).traffic)
    return plan, members


def _check_workload(workload):
    peers = workload.peers
    plain = (peers.stack, peers.transport, peers.addresses, peers.initiator) == ("usrsctp", "udp", 1, "peer")
    if (
        not plain
        or workload.network != Network()
        or workload.application != Application()
        or workload.traffic.idle_share
    ):
        raise CannotRun(
            "on separate machines the peers are usrsctp, dial over UDP from one address and are never idle, "
            "the application is remote, and the network is as it is"
        )
