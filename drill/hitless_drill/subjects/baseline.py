"""An unreplicated usrsctp endpoint in the pair's place, with both addresses and prompt SACKs."""

from ..faults.blow import Blow
from ..players import peers
from ..site import linux
from ..waiting import require
from .subject import Subject

_ADDRESS_OF = {"primary": "a", "standby": "b"}


class Baseline(Subject):
    def __init__(self, setting, topology, announce):
        super().__init__(setting, topology, announce)
        workload, record = setting.workload, "baseline.record"
        verb = "listen" if workload.peers.initiator == "peer" else "dial"
        command = [
            setting.tool("hitless-peer"),
            *peers.stack_options(setting, "usrsctp", setting.network.service.values(), setting.network.udp_port),
        ]
        command += ["--associations", peers.write_gateway_table(setting, setting.path("baseline.table"), verb)]
        command += ["--schedule", peers.outbound_schedule(setting), "--record", setting.path(record)]
        command += ["--sack-delay-ms", 0, "--parallel"]  # Taking turns would cost it a third of its capacity or more.
        self._endpoint = peers.ReferencePeer("baseline", command, setting.log("baseline"))
        self.servers["a"] = self.applications["a"] = self._endpoint
        self.application_records = [record]
        topology.machines["a"].programs.append(self._endpoint)

    async def bring_up(self):
        self.topology.machines["a"].start(self._endpoint)
        self._endpoint.order("open", "open")
        await require(lambda: self._endpoint.ready, [self._endpoint], "The baseline endpoint was not ready")

    def aim(self, fault):
        if fault.target in _ADDRESS_OF and fault.do in ("power-off", "wipe", "isolate", "deaf", "mute", "cut-peers"):
            return Blow(fault, self.topology.machines["a"], self._cut(_ADDRESS_OF[fault.target], fault.ways))
        return super().aim(fault)

    def prepare_for(self, rules):
        """usrsctp lets the kernel choose its source address, so the route must name one that is alive."""
        network = self.setting.network
        source = network.service["b" if set(self._cut("a")) & set(rules) else "a"]
        with self.topology.machines["a"].entered():
            linux.ip(f"route replace {network.prefix} dev peers0 src {source}" + " metric 1" * network.ipv6)

    def _cut(self, name, ways=("inbound", "outbound")):
        family = "ip6" if self.setting.network.ipv6 else "ip"
        ends = {"inbound": "daddr", "outbound": "saddr"}
        return [f"{family} {ends[way]} {self.setting.network.service[name]} drop" for way in ways]
