"""An unreplicated usrsctp endpoint in the pair's place, with both machines' addresses and prompt SACKs.

If the workload has backends, it is a plain relay to those.
"""

from ..faults.blow import Blow
from ..players import backends, peers
from ..site import addresses, linux, routing, switch
from ..site.program import Program
from ..waiting import require
from .subject import Subject

_ADDRESS_OF = {"primary": "a", "standby": "b"}


class Baseline(Subject):
    def __init__(self, setting, topology, announce):
        super().__init__(setting, topology, announce)
        self._lost = {}  # For each blow, the addresses that it cuts, and from which peers.
        self._host_routes = set()
        own = setting.network.addresses_of(*addresses.MACHINES)
        self.servers["a"] = self._install_relay(own) if topology.backends else self._install_endpoint(own)
        topology.machines["a"].programs.append(self.servers["a"])
        if topology.routers:
            routing.install_on_baseline(setting, topology.machines["a"])

    def _install_relay(self, own):
        setting, peer = self.setting, self.setting.workload.peers
        self.backends = backends.Backends(setting, self.topology.backends)
        self.applications, self.application_records = self.backends.players, [backends.RECORD]
        command = [setting.tool("hitless-plain-relay"), addresses.SCTP_PORT]
        command += [setting.network.udp_port if peer.transport == "udp" else 0, peer.streams, *own]
        command += [backends.address_of(setting, index) for index in range(len(self.applications))]
        return Program("baseline", command, setting.log("baseline"))

    def _install_endpoint(self, own):
        setting, record = self.setting, "baseline.record"
        verb = "listen" if setting.workload.peers.initiator == "peer" else "dial"
        command = [
            setting.tool("hitless-peer"),
            *peers.stack_options(setting, "usrsctp", own, setting.network.udp_port),
        ]
        command += ["--associations", peers.write_gateway_table(setting, setting.path("baseline.table"), verb)]
        command += ["--schedule", peers.outbound_schedule(setting), "--record", setting.path(record)]
        command += ["--sack-delay-ms", 0, "--parallel"]  # Taking turns would cost it a third of its capacity or more.
        self.applications["a"] = peers.ReferencePeer("baseline", command, setting.log("baseline"))
        self.applications["a"].order("open", "open")
        self.application_records = [record]
        return self.applications["a"]

    async def bring_up(self):
        self.topology.start_routing()
        await self.topology.require_routes()
        for host in self.topology.backends:
            host.start(self.applications[host.name])
        self.topology.machines["a"].start(self.servers["a"])
        players = list(self.applications.values())
        await require(lambda: all(each.ready for each in players), players, "The baseline endpoint was not ready")

    def aim(self, fault):
        if fault.target in _ADDRESS_OF and fault.do in ("power-off", "wipe", "isolate", "deaf", "mute", "cut-peers"):
            return self._cut(fault, _ADDRESS_OF[fault.target])
        return super().aim(fault)

    def _cut_uplink(self, fault, machine):
        host, far = self.topology.machines["a"], self.peers_cut_off(fault) if fault.share else None
        ports = [port for port in self._ports(host, fault) if port.host == machine]
        if not far:
            return Blow(fault, host, switch.unplugged(*ports, ways=fault.ways))
        return Blow(fault, host, [rule for port in ports for rule in switch.cut_off(port, far, fault.ways)])

    def _cut(self, fault, machine):
        if self.topology.routers:
            return self._cut_uplink(fault, machine)
        own = [each.service[machine] for each in self.setting.network.named(fault.network) if machine in each.service]
        far = self.peers_cut_off(fault) if fault.share else None
        blow = Blow(fault, self.topology.machines["a"], switch.between(own, far, fault.ways) if own else [])
        self._lost[blow] = own, far
        return blow

    def prepare_for(self, blows):
        """usrsctp lets the kernel choose its source address, so each route must name one that is alive."""
        if self.topology.routers:
            return  # bird sees to that.
        lost = [self._lost[blow] for blow in blows if blow in self._lost]
        self._host_routes.update(address for _, far in lost for address in far or ())
        lines = []
        for network in self.setting.network.networks:
            for destination in (network.prefix, *filter(network.has, self._host_routes)):
                dead = [address for own, far in lost if far is None or destination in far for address in own]
                source = min(network.service.values(), key=lambda address: address in dead)
                metric = " metric 1" * self.setting.network.ipv6
                lines.append(f"route replace {destination} dev {network.ports}0 src {source}{metric}")
        with self.topology.machines["a"].entered():
            linux.ip(*lines)
