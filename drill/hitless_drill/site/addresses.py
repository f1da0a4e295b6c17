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


class PeersNetwork:
    """One segment, shared by the peers and the machines' service addresses."""

    udp_port = 9899  # RFC 6951

    def __init__(self, ipv6):
        self.ipv6 = ipv6
        self.prefix = ipaddress.ip_network("fd00:1::/64" if ipv6 else "10.1.0.0/16")
        self.service = {"a": str(self.prefix[1]), "b": str(self.prefix[2])}
        self.visitor = str(self.prefix[3])

    def peer(self, index, count):
        return tuple(str(self.prefix[(1 + 128 * path) * 256 + index]) for path in range(count))

    def peer_udp_port(self, peer):
        return self.udp_port

    def peer_port(self, association, peers):
        return FIRST_PEER_PORT + association // peers

    def with_prefix(self, address):
        return f"{address}/{self.prefix.prefixlen}"
