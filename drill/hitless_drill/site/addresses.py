"""Who has which address and port."""

import ipaddress

MACHINES = ("a", "b")
SCTP_PORT = 2905
FIRST_PEER_PORT = 10000

LINK = {"a": "10.2.0.1", "b": "10.2.0.2"}
ARBITER = "10.3.0.3"


def management_subnet(pair):
    """Each pair of a fleet has its own few addresses of 10.3.0.0/16, so that the arbiter can tell them apart."""
    return ipaddress.ip_network((int(ipaddress.ip_address("10.3.0.0")) + 8 * pair, 29))


def management(pair, host):
    return str(management_subnet(pair)[{"a": 1, "b": 2, "application": 4}[host]])


def mate_of(machine):
    return "b" if machine == "a" else "a"


class Signaling:
    """One segment, shared by the peers and the service addresses of the `machines` that are on it."""

    def __init__(self, name, ports, prefix, machines):
        self.name = name  # As a workload calls it.
        self.ports = ports  # As its ports, and its bridge, call it.
        self.prefix = ipaddress.ip_network(prefix)
        self.service = {machine: str(self.prefix[1 + MACHINES.index(machine)]) for machine in machines}

    def peer(self, index, path=0):
        return str(self.prefix[(1 + 128 * path) * 256 + index])

    def has(self, address):
        return ipaddress.ip_address(address) in self.prefix


class PeersNetwork:
    """The signaling networks: one, or two with no route between them."""

    udp_port = 9899  # RFC 6951

    def __init__(self, ipv6, signaling="one"):
        self.ipv6 = ipv6
        first, second = {"one": (MACHINES, ()), "two": (MACHINES, MACHINES), "one-each": (("a",), ("b",))}[signaling]
        self.networks = [Signaling("first", "peers", "fd00:1::/64" if ipv6 else "10.1.0.0/16", first)]
        if second:
            self.networks.append(Signaling("second", "other", "fd00:6::/64" if ipv6 else "10.6.0.0/16", second))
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
        return f"{address}/{self.networks[0].prefix.prefixlen}"
