"""Routed sites: a Linux router between the peers and the machines, and bird on it and on each machine.

The router knows the service addresses from BGP alone, and forgets a machine's routes when BFD says that it has gone.
"""

import shutil

from ..errors import CannotRun
from ..waiting import require
from . import linux
from .addresses import MACHINES
from .host import Host, Port
from .program import Program

PAIR_AS = 65010
ROUTER_AS = 65000
_BFD = 'protocol bfd { interface "*" { interval 50 ms; multiplier 3; }; }'
_HASTE = "bfd; hold time 3; connect delay time 1; connect retry time 1; error wait time 0, 0;"
_OWN_MED, _BACKUP_MED = 100, 200


def control_socket(setting, name):
    return setting.scratch(f"{name}.bird")


def install_bird(setting, host, configuration):
    """It dies and returns with its host, and outlives a gateway that is killed."""
    if not shutil.which("bird"):
        raise CannotRun("bird2 is not installed: run `make setup`")
    path, control = setting.path(f"{host.name}.bird.conf"), control_socket(setting, host.name)
    path.write_text(configuration + "log stderr all;\n")
    control.parent.mkdir(parents=True, exist_ok=True)
    prompt = ["chrt", "--fifo", 20] if setting.sandbox.privileged else []  # Or a busy machine would trip BFD.
    command = [*prompt, "bird", "-f", "-c", path, "-s", control]
    host.bird = Program(f"bird on {host.name}", command, setting.log(f"bird-{host.name}"))
    host.programs.append(host.bird)


class Router:
    """Between one signaling network's peers and the uplinks of the machines with those names."""

    def __init__(self, setting, network, machines):
        self._setting, self._network = setting, network
        self._uplinks = {name: network.uplink(name) for name in machines}
        self.bridges = {}  # For both ends of each uplink, by the switch's name for the port.
        name = f"{network.ports}-r"
        ports = [Port(name, network.ports, (setting.network.with_prefix(network.router),))]
        for machine, uplink in self._uplinks.items():
            ports.append(Port(name, f"to-{machine}", (f"{uplink.router}/{uplink.prefix_length}",)))
            for end in (ports[-1], uplink_port(network, machine)):
                self.bridges[end.switch_side] = f"{network.ports}-{machine}"
        self.host = Host(name, ports)

    def install(self):
        with self.host.entered():
            linux.sysctl("net/ipv4/ip_forward", 1)
            linux.sysctl("net/ipv6/conf/all/forwarding", 1)
            for name in ("all", *(port.interface for port in self.host.ports)):
                linux.sysctl(f"net/ipv4/conf/{name}/rp_filter", 0)  # A machine may send before its route is the best.
        family = _family(self._network)
        lines = [
            f"router id 10.0.0.1; protocol device {{}} {_BFD}",
            f'protocol direct {{ {family}; interface "{self.host.ports[0].interface}"; }}',
            f"protocol kernel {{ {family} {{ export where source = RTS_BGP; }}; }}",
            *(
                f"protocol bgp {{ local as {ROUTER_AS}; neighbor {uplink.machine} as {PAIR_AS}; {_HASTE}"
                f" {family} {{ import all; export where source = RTS_DEVICE; }}; }}"
                for uplink in self._uplinks.values()
            ),
        ]
        install_bird(self._setting, self.host, "\n".join(lines) + "\n")

    async def require_routes(self):
        """Waits until it sends each machine its own address."""
        service = self._network.service
        wanted = [f"{service[name]} via {each.machine} " for name, each in self._uplinks.items() if name in service]

        def present():
            with self.host.entered():
                table = linux.run("ip", f"-{self._network.prefix.version}", "route")
            return all(route in table for route in wanted)

        await require(present, self.host.programs, "The router did not learn the service addresses")


def uplink_port(network, machine):
    uplink = network.uplink(machine)
    own = f"{uplink.machine}/{uplink.prefix_length}"
    return Port(machine, network.ports, (own,), routes=(f"{network.prefix} via {uplink.router}",))


def ports_of_baseline(networks):
    """One host has every uplink and service address. It learns the way to the peers by BGP, so it takes a live one."""
    ports = []
    for network in networks.networks:
        for number, (machine, service) in enumerate(network.service.items()):
            own = (*uplink_port(network, machine).addresses, networks.with_prefix(service))
            ports.append(Port(machine, network.ports, own, number))
    return ports


def install_on_baseline(setting, host):
    """It announces on each uplink what that machine of a pair would."""
    networks, steering = setting.network, setting.workload.network
    family = _family(networks.networks[0])
    routes = [f"route {networks.with_prefix(each)} unreachable;" for each in networks.addresses_of(*MACHINES)]
    lines = [
        f"router id 10.0.0.2; protocol device {{}} {_BFD}",
        f"protocol static {{ {family}; {' '.join(routes)} }}",
        f"protocol kernel {{ {family} {{ export where source = RTS_BGP; }}; }}",
    ]
    mates = f"bgp_med = {_BACKUP_MED}" if steering.adoption or steering.shadowing else "reject"
    for network in networks.networks:
        for machine, own in network.service.items():
            lines.append(
                f"protocol bgp {{ local as {PAIR_AS}; neighbor {network.uplink(machine).router} as {ROUTER_AS};"
                f" {_HASTE} {family} {{"
                f" import filter {{ krt_prefsrc = {own}; accept; }};"  # usrsctp lets the kernel choose its source.
                f" export filter {{ if source != RTS_STATIC || net !~ {network.services} then reject;"
                f" if net.ip = {own} then bgp_med = {_OWN_MED}; else {mates}; accept; }}; }}; }}"
            )
    install_bird(setting, host, "\n".join(lines) + "\n")


def _family(network):
    return f"ipv{network.prefix.version}"
