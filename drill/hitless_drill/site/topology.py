"""Builds the hosts and the networks that a run needs. drill/README.md has the picture."""

from concurrent.futures import ThreadPoolExecutor

from . import addresses, cards, linux, middleboxes, routing, switch
from .disk import make_disk
from .host import Host, Port
from .instruments import Wire


class Topology:
    def __init__(self, setting, peer_count, arbiter=None, visitor=False):
        """`arbiter` is a host that other topologies may be connected to as well."""
        self._setting = setting
        self.switch = switch.Switch()
        self.wires = {}
        self.spares = addresses.SPARES[: setting.workload.network.spares if setting.subject == "pair" else 0]
        names = (*addresses.MACHINES[: 2 if setting.subject == "pair" else 1], *self.spares)
        self.machines = {name: self._machine(name) for name in names}
        for name, host in self.machines.items():
            host.cores = setting.machine_cores.get(name)
            if name in self.spares:  # It will replace one of the two, and nobody knows which.
                host.cores = [core for cores in setting.machine_cores.values() for core in cores]
            elif host.cores:
                setting.note(f"Each machine had {len(host.cores)} cores of its own.")
        self.peers = [self._peer(index) for index in range(peer_count)]
        self.backends = [
            self._on_peers_network(f"backend{index}", setting.network.peer(peer_count + index, 1))
            for index in range(setting.workload.application.backends)
        ]
        self.visitor = self._on_peers_network("visitor", [setting.network.visitor]) if visitor else None
        self.routers = [
            routing.Router(setting, each, self._uplinked(each))
            for each in setting.network.networks
            if setting.network.routed
        ]
        self.arbiter = arbiter
        self.arbiter_port = arbiter and self._port_on(arbiter)
        remote = setting.subject != "baseline" and setting.workload.application.placement == "remote"
        names = addresses.APPLICATION_HOSTS[: setting.workload.application.workers if remote else 0]
        self.workers = [Host(name, [self._management_port(name)]) for name in names]
        self.application = self.workers[0] if remote else None
        self._cable()
        with ThreadPoolExecutor() as pool:
            list(pool.map(self._furnish, self.hosts))
        for router in self.routers:
            router.install()
        if setting.middlebox:
            middleboxes.install(setting, list(self.machines.values()), self.peers)

    @property
    def hosts(self):
        others = (self.arbiter, *self.workers, *self.backends, self.visitor)
        return [*self.machines.values(), *filter(None, others), *(each.host for each in self.routers), *self.peers]

    @property
    def programs(self):
        return [program for host in self.hosts for program in host.programs]

    def seat(self, machine, side):
        """A machine that takes a side stands at that side's end of the link's wire."""
        if "link" in self.wires:
            self.switch.move(self.machines[machine].port("link"), self._link_bridges[side]["link"])

    def start_routing(self):
        for host in self.hosts:
            if host.bird:
                host.start(host.bird)

    async def require_routes(self):
        for router in self.routers:
            await router.require_routes()

    def _uplinked(self, network):
        """The machines that have an uplink to that network. The baseline has both machines' uplinks."""
        ports = (port for host in self.machines.values() for port in host.ports)
        return [port.host for port in ports if port.network == network.ports]

    def _machine(self, name):
        network = self._setting.network
        if self._setting.subject == "baseline" and network.routed:
            return Host(name, routing.ports_of_baseline(network))
        if self._setting.subject == "baseline":
            return self._on_peers_network(name, network.addresses_of(*addresses.MACHINES))
        ports = [
            # The gateway adds its service addresses itself.
            *(
                routing.uplink_port(each, name) if network.routed else Port(name, each.ports)
                for each in network.networks
                if name in each.service or name in self.spares
            ),
        ]
        if self.spares:
            link, management = addresses.own_link(name), addresses.own_management(self._setting.member or 0, name)
        else:
            link, management = addresses.LINK[name], self._setting.management(name)
        ports += [Port(name, "link", (f"{link}/24",)), Port(name, "mgmt", (f"{management}/16",))]
        return Host(name, ports, note=self._setting.scratch(name) / "revealed")

    def _peer(self, index):
        peers = self._setting.workload.peers
        in_guest = peers.stack == "linux" and not middleboxes.hides_peers(
            self._setting
        )  # Then the addresses are the guest's.
        return self._on_peers_network(
            f"peer{index}", () if in_guest else self._setting.network.peer(index, peers.addresses)
        )

    def _on_peers_network(self, name, own):
        network = self._setting.network
        ports = []
        for each in network.networks:
            there = tuple(map(network.with_prefix, filter(each.has, own)))
            ports.append(Port(name, each.ports, there, routes=each.routes_of_peers if there else ()))
        return Host(name, ports)

    def _management_port(self, name):
        return Port(name, "mgmt", (f"{self._setting.management(name)}/16",))

    def _port_on(self, arbiter):
        pair = self._setting.member or 0
        port = Port(arbiter.name, "mgmt", (f"{addresses.ARBITER} peer {addresses.management_subnet(pair)}",), pair)
        arbiter.ports.append(port)
        with arbiter.entered():  # A stricter setting, inherited from this machine, would not answer for that address.
            linux.sysctl("net/ipv4/conf/all/arp_ignore", 0)
        return port

    def _ports_of(self, host):
        return [self.arbiter_port] if host is self.arbiter else host.ports

    def _cable(self):
        workload = self._setting.workload
        network = workload.network
        impairments = {
            name: getattr(network, name) for name in ("loss_percent", "duplicate_percent", "delay_ms", "jitter_ms")
        }
        signaling = [each.ports for each in self._setting.network.networks]
        outside, inside = self._lay(signaling, any(impairments.values()) or workload.has("withhold"), impairments)
        link = dict(
            zip(addresses.MACHINES, self._lay(["link"], network.link_delay_ms, {"delay_ms": network.link_delay_ms}))
        )
        self._link_bridges = link
        self.switch.add_bridge("mgmt")
        uplinks = {side: bridge for router in self.routers for side, bridge in router.bridges.items()}
        for bridge in set(uplinks.values()):
            self.switch.add_bridge(bridge)
        for host in self.hosts:
            is_inside = host.name in self.machines or any(host is router.host for router in self.routers)
            bridges = {**(inside if is_inside else outside), **link.get(host.name, link["a"]), "mgmt": "mgmt"}
            for port in self._ports_of(host):
                bridge = uplinks.get(port.switch_side) or bridges[port.network]
                queues = cards.QUEUES if self._setting.cards and host.cores and port.network in signaling else 0
                self.switch.plug(host, port, bridge, port.network in signaling and not is_inside, queues)
        self.switch.build()
        if network.link_loss_percent and self._setting.subject == "pair":
            self.switch.lose([host.port("link") for host in self.machines.values()], network.link_loss_percent)

    def _lay(self, names, impaired, conditions):
        """Returns each network's bridge, for each side. The sides are the same, unless a wire must come between."""
        near = {name: name for name in names}
        far = {name: f"{name}2" for name in names} if impaired else near
        for bridge in sorted({*near.values(), *far.values()}):
            self.switch.add_bridge(bridge)
        if impaired:  # One program for all, which withholds a chunk on whichever network it is sent again.
            ends = [end for name in names for end in self.switch.add_wire(name, name, far[name])]
            self.wires[names[0]] = Wire(self._setting, names[0], ends, **conditions)
        return near, far

    def _furnish(self, host):
        setting = self._setting
        host.configure(self._ports_of(host))
        if host.name in self.machines and setting.subject != "baseline":
            host.disk = make_disk(setting, host.name)
        if host.name in self.machines:
            with host.entered():  # The capture must see packets as they would be on a cable.
                for port in host.signaling_ports:
                    linux.run("ethtool", "-K", port.interface, "tx-udp-segmentation", "off")
                if host.port("link") and setting.workload.network.link_loss_percent:  # Frames are lost, not bursts.
                    linux.run("ethtool", "-K", host.port("link").interface, "tso", "off", "tx-udp-segmentation", "off")
            if host.port("link") and setting.workload.network.link_mbit_s:
                self.switch.cap(host.port("link"), setting.workload.network.link_mbit_s)
            if setting.cards:
                setting.note("Each machine received on its own cores, and paid for none of the peers' work.")
                host.after_boot = lambda: cards.install(host, self.switch.host, setting.poll_us)
                host.after_boot()
        elif host in self.peers and setting.workload.peers.stack == "linux":
            for port in host.signaling_ports:
                self.switch.finish_frames(port.switch_side)
