"""Who has which address and port."""

import ipaddress
from typing import NamedTuple

MACHINES = ("a", "b")
SPARES = tuple(f"s{number}" for number in range(1, 10))
EVERY_MACHINE = (*MACHINES, *SPARES)
APPLICATION_HOSTS = ("application", *(f"worker{number}" for number in range(2, 17)))
SCTP_PORT = 2905
FIRST_PEER_PORT = 10000

LINK = {"a": "10.2.0.1", "b": "10.2.0.2"}
ARBITER = "10.3.0.3"


def management_subnet(pair):
    """Each pair of a fleet has its own few addresses of 10.3.0.0/16, so that the arbiter can tell them apart."""
    return ipaddress.ip_network((int(ipaddress.ip_address("10.3.0.0")) + 32 * pair, 27))


def management(pair, host):
    places = {"a": 1, "b": 2} | dict(zip(APPLICATION_HOSTS, (*range(4, 11), *range(22, 31))))
    return str(management_subnet(pair)[places[host]])


def own_management(pair, machine):
    """Where there are spares, the two addresses above go with a side, and each machine has two of its own."""
    return str(management_subnet(pair)[11 + EVERY_MACHINE.index(machine)])


def own_link(machine):
    return f"10.2.0.{11 + EVERY_MACHINE.index(machine)}"


def mate_of(machine):
    return "b" if machine == "a" else "a"


class Uplink(NamedTuple):
    """The two ends of a machine's own subnet, on a routed site."""

    machine: str
    router: str
    prefix_length: int


class Signaling:
    """The peers' segment. The service addresses of the `machines` are on it too, unless they are `routed`."""

    def __init__(self, name, ports, number, ipv6, machines, routed):
        self.name = name  # As a workload calls it.
        self.ports = ports  # As its ports, and its bridge, call it.
        self.prefix = ipaddress.ip_network(f"fd00:{number}::/64" if ipv6 else f"10.{number}.0.0/16")
        self._routed_subnet = f"fd01:{number}:{{}}::/64" if ipv6 else f"172.{16 + number}.{{}}.0/24"
        self.services = ipaddress.ip_network(self._routed_subnet.format(0)) if routed else self.prefix
        self.service = {machine: str(self.services[1 + MACHINES.index(machine)]) for machine in machines}
        self.router = str(self.prefix[4])
        self.routes_of_peers = (f"{self.services} via {self.router}",) if routed else ()

    def uplink(self, machine):
        subnet = ipaddress.ip_network(self._routed_subnet.format(1 + EVERY_MACHINE.index(machine)))
        return Uplink(str(subnet[1]), str(subnet[254]), subnet.prefixlen)

    def peer(self, index, path=0):
        return str(self.prefix[(1 + 128 * path) * 256 + index])

    def has(self, address):
        return ipaddress.ip_address(address) in self.prefix


class PeersNetwork:
    """The signaling networks: one, or two with no route between them."""

    udp_port = 9899  # RFC 6951

    def __init__(self, ipv6, signaling="one", routed=False):
        self.ipv6 = ipv6
        self.routed = routed
        first, second = {"one": (MACHINES, ()), "two": (MACHINES, MACHINES), "one-each": (("a",), ("b",))}[signaling]
        self.networks = [Signaling("first", "peers", 1, ipv6, first, routed)]
        if second:
            self.networks.append(Signaling("second", "other", 6, ipv6, second, routed))
        self.service = {machine: self.addresses_of(machine)[0] for machine in MACHINES}  # The first of each.
        self.visitor = str(self.networks[0].prefix[3])

    def named(self, name):
        """The network of that name; or all, for no name."""
        return [network for network in self.networks if name in (None, network.name)]

    def addresses_of(self, *machines):
        return [network.service[each] for each in machines for network in self.networks if each in network.service]

    def peer(self, index, count):
        if len(self.networks) > 1:
            return tuple(network.peer(index) for network in self.networks)
        return tuple(self.networks[0].peer(index, path) for path in range(count))

    def peer_udp_port(self, peer):
        return self.udp_port

    def peer_port(self, association, peers):
        return FIRST_PEER_PORT + association // peers

    def with_prefix(self, address):
        if self.routed and address in self.addresses_of(*MACHINES):
            return str(ipaddress.ip_network(address))
        return f"{address}/{self.networks[0].prefix.prefixlen}"
