"""The switch: a network namespace with a bridge for each network, and a filter that cuts cables.

A cut is silent. Frames vanish in the switch and no host loses its carrier, which is the harder case to detect.
"""

import ctypes

from ..errors import CannotRun
from . import linux
from .host import Host

_WIRE_SIDES = ("near", "far")


class Switch:
    def __init__(self):
        self.host = Host("switch", ports=[])
        with self.host.entered():
            # Each frame is spared a walk through the IP firewall, and the switch itself stays silent.
            for family in ("iptables", "ip6tables", "arptables"):
                linux.sysctl(f"net/bridge/bridge-nf-call-{family}", 0)
            linux.sysctl("net/ipv6/conf/default/disable_ipv6", 1)
            self._nftables = _Nftables()
        self._nftables.run(
            "add table bridge drill", "add chain bridge drill cuts { type filter hook forward priority 0; }"
        )
        self._rules = []
        self._lines = []
        self._wires = []

    def add_bridge(self, name):
        self._lines.append(f"link add {name}-bridge up type bridge mcast_snooping 0")

    def add_wire(self, name, *bridges):
        """Returns two interfaces, one in each bridge, between which a program is to carry the frames."""
        ends = [f"{name}-{side}" for side in _WIRE_SIDES]
        for end, bridge in zip(ends, bridges):
            self._lines.append(f"link add {end}-in up master {bridge}-bridge type veth peer name {end}")
            self._lines.append(f"link set {end} up")
            self._wires.append(f"{end}-in")
        return ends

    def plug(self, host, port, bridge, isolated=False, queues=0):
        """Isolated ports do not hear each other, which keeps a flooded frame from being copied to every peer."""
        room = f" numtxqueues {queues} numrxqueues {queues}" if queues else ""
        self._lines.append(
            f"link add {port.switch_side}{room} up master {bridge}-bridge"
            f" type veth peer name {port.interface}{room} netns {host.namespace_path}"
        )
        if isolated:
            self._lines.append(f"link set {port.switch_side} type bridge_slave isolated on")

    def move(self, port, bridge):
        with self.host.entered():
            linux.ip(f"link set {port.switch_side} master {bridge}-bridge")

    def build(self):
        with self.host.entered():
            linux.ip(*self._lines)
        for interface in self._wires:
            self.finish_frames(interface)

    def finish_frames(self, interface):
        """Makes the kernel cut and checksum what it sends there, as a card would, for a reader that is no kernel."""
        with self.host.entered():
            linux.run("ethtool", "-K", interface, "tx", "off")

    def cap(self, port, mbit_s):
        """Limits what the switch sends to the port, behind a queue of 10 ms."""
        burst = max(72_000, int(mbit_s * 125))  # A millisecond's worth, and at least one offloaded TCP segment.
        shape = f"rate {int(mbit_s * 1e6)}bit burst {burst} latency 10ms"
        with self.host.entered():
            linux.run("tc", "qdisc", "add", "dev", port.switch_side, "root", "tbf", *shape.split())

    def lose(self, ports, percent):
        """Drops frames from the ports at random. A wire could too, but waiting for its turn would add to every one."""
        self._nftables.run(
            "add chain bridge drill losses { type filter hook forward priority 1; }",
            *(
                f'add rule bridge drill losses iifname "{port.switch_side}"'
                f" numgen random mod 1000000 <= {max(round(percent * 10_000) - 1, 0)} drop"
                for port in ports
            ),
        )

    def filter(self, rules):
        """Replaces all the cuts, in one atomic step."""
        if rules != self._rules:
            self._nftables.run(
                "flush chain bridge drill cuts", *(f"add rule bridge drill cuts {rule}" for rule in rules)
            )
            self._rules = rules


def blocked(source, destination):
    return [f'iifname "{source.switch_side}" oifname "{destination.switch_side}" drop']


def mute(port):
    return [f'iifname "{port.switch_side}" drop']


def deaf(port):
    return [f'oifname "{port.switch_side}" drop']


def unplugged(*ports, ways=("outbound", "inbound")):
    return [rule for port in ports for way in ways for rule in (deaf if way == "inbound" else mute)(port)]


def between(near, far, ways):
    """Cuts IP between two sets of addresses; `ways` are as `near` sees them. For `far`, None is everybody else."""
    family = "ip6" if ":" in near[0] else "ip"

    def match(end, addresses):
        return f"{family} {end} {{ {', '.join(addresses)} }}" if addresses else ""

    ends = {"inbound": ("daddr", "saddr"), "outbound": ("saddr", "daddr")}
    return [f"{match(ends[way][0], near)} {match(ends[way][1], far)} drop" for way in ways]


def cut_off(port, far, ways):
    """The port loses its way to those addresses, as if it had lost a route. ARP still passes."""
    family = "ip6" if ":" in far[0] else "ip"
    matches = {"inbound": ("oifname", "saddr"), "outbound": ("iifname", "daddr")}
    return [
        f'{side} "{port.switch_side}" {family} {end} {{ {", ".join(far)} }} drop'
        for side, end in map(matches.get, ways)
    ]


class _Nftables:
    """The library and not the command, which would take 20 ms."""

    def __init__(self):
        try:
            self._library = library = ctypes.CDLL("libnftables.so.1")
        except OSError:
            raise CannotRun("nftables is not installed: run `make setup`") from None
        library.nft_ctx_new.restype = ctypes.c_void_p
        library.nft_ctx_get_error_buffer.restype = ctypes.c_char_p
        self._context = ctypes.c_void_p(library.nft_ctx_new(0))
        library.nft_ctx_buffer_error(self._context)

    def run(self, *commands):
        if self._library.nft_run_cmd_from_buffer(self._context, "\n".join(commands).encode()) != 0:
            raise CannotRun(f"nftables: {self._library.nft_ctx_get_error_buffer(self._context).decode()}")
