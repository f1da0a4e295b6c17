"""Hitless itself as the subject: one gateway with its application. pair.py adds the mate and the arbiter."""

from ..errors import CannotRun
from ..players import backends, peers
from ..players.player import Player
from ..site import linux, routing
from ..site.program import Program
from ..waiting import require
from . import configuration, spares
from .subject import Subject

APPLICATION_RECORDS = "application"


def application_command(setting):
    """All but the gateway's endpoints."""
    records = setting.path(APPLICATION_RECORDS)
    records.mkdir(exist_ok=True)
    command = ["env", f"HITLESS_PAIR={setting.pair}"] if setting.plan else []  # A plan's key names no pair.
    command += [setting.application(), "--name", configuration.APPLICATION, "--record", records]
    command += ["--key-file", configuration.key_file(setting, "application")]
    command += ["--associations", peers.write_gateway_table(setting, setting.path("application.table"), "listen")]
    return command + ["--schedule", peers.outbound_schedule(setting), *setting.rogue_option]


class SingleGateway(Subject):
    arbiter = None

    def install(self, associations):
        """`associations` holds the configuration's [[listener]] and [[dial]] tables."""
        self.configurations = {}
        nodes = {name: configuration.node_on(self.setting, self.topology.machines[name], name) for name in self.sides}
        tables = {
            "nodes": nodes,
            **associations,
            **({"arbiter": self.arbiter.client_settings()} if self.arbiter else {}),
        }
        for name, host in self.topology.machines.items():
            self.setting.scratch(name).mkdir(parents=True)
            own = tables | {"state_dir": host.disk.path}
            installed = self._install_gateway(host, own) if name in self.sides else spares.install(self, host, own)
            self.servers[name], self.configurations[name] = installed
            host.programs.append(self.servers[name])

    @property
    def sides(self):
        return [name for name in self.topology.machines if name not in self.topology.spares]

    def _install_gateway(self, host, tables):
        path = configuration.write(self.setting, host.name, tables)
        if self.topology.routers:
            routing.install_bird(self.setting, host, linux.run(self.setting.hitless(), "bird", "--config", path))
        command = [self.setting.hitless(old=True), "run", "--config", path]
        return Program(f"gateway on {host.name}", command, self.setting.log(host.name)), path

    def application_hosts(self):
        return self.topology.backends or self.topology.workers or list(self.topology.machines.values())

    def endpoints(self, host):
        """Where an application on the host finds the machines."""
        remote = {name: f"{self.setting.management(name)}:{configuration.APPLICATION_PORT}" for name in self.sides}
        if host.name not in self.topology.machines:
            return list(remote.values())
        socket = f"for-{self.setting.pair}.sock" if host.name in self.topology.spares else "application.sock"
        local = self.setting.scratch(host.name) / socket
        return [local, *remote.values()] if self.topology.spares else list((remote | {host.name: local}).values())

    def install_application(self):
        setting, hosts = self.setting, self.application_hosts()
        if self.topology.backends:
            self.backends = backends.Backends(setting, self.topology.backends)
            self.applications, self.application_records = self.backends.players, [backends.RECORD]
            return
        if setting.through_exec:
            return self._install_socket_program()
        self.application_records = [APPLICATION_RECORDS]
        command = application_command(setting)
        if len(hosts) > 1:
            command.append("--worker" if self.has_workers else "--twin")
        if setting.workload.expect.restarts != "none":
            command.append("--keep-names")
        for host in hosts:
            gateways = [word for endpoint in self.endpoints(host) for word in ("--gateway", endpoint)]
            name = host.name if host in self.topology.workers else f"application on {host.name}"
            self.applications[host.name] = Player(name, command + gateways, setting.log(name.replace(" on ", "-")))
            host.programs.append(self.applications[host.name])

    def _install_socket_program(self):
        setting, host, workload = self.setting, self.topology.application, self.setting.workload
        if (
            len(self.topology.workers) != 1
            or workload.peers.initiator != "peer"
            or any(each.target == "application" for each in workload.fault)
        ):
            raise CannotRun("--exec needs one remote application that is spared, and peers that dial")
        self.application_records = ["application.record"]
        # The reference peer sets the kernel's SCTP settings whatever it is told, so it is given a folder for them.
        # Its copies of the disks' mounts must go, or they would outlast a power cut.
        disks = " ".join(str(each.disk.path) for each in self.topology.hosts if each.disk)
        prelude = f"umount --lazy --quiet {disks}; "
        prelude += 'mount -t tmpfs settings /proc/sys/net && mkdir /proc/sys/net/sctp && exec "$@"'
        command = ["unshare", "--mount", "sh", "-c", prelude, "sh", setting.hitless(), "exec"]
        command += ["--pair", setting.pair, "--aside", setting.path("aside.sqlite")]
        command += ["-a", configuration.APPLICATION, "--key-file", configuration.key_file(setting, "application")]
        command += ["--gateway", ",".join(self.endpoints(host)), "--", setting.tool("hitless-socket-peer")]
        command += peers.stack_options(setting, "linux", [setting.network.service["a"]], setting.network.udp_port)
        command += ["--associations", peers.write_gateway_table(setting, setting.path("application.table"), "listen")]
        command += ["--schedule", peers.outbound_schedule(setting), "--record", setting.path("application.record")]
        program = self.applications[host.name] = peers.ReferencePeer("application", command, setting.log("application"))
        program.order("open", "open")
        host.programs.append(program)

    async def bring_up(self):
        self.topology.start_routing()
        if self.backends:
            for host in self.topology.backends:
                host.start(self.applications[host.name])
            await require(
                lambda: all(each.ready for each in self.at_work()), self.topology.programs, "No backend started"
            )
            return await self.start_gateways()
        await self.start_gateways()
        await self.topology.require_routes()
        for host in self.application_hosts():
            host.start(self.applications[host.name])
        await require(
            lambda: self.owner().ready if self.setting.through_exec else self.owner().status["owner"],
            self.topology.programs,
            "The application did not attach",
        )
        if self.has_workers:
            wanted = len(self.applications)
            await require(lambda: len(self.at_work()) == wanted, self.topology.programs, "A worker got no share")

    async def start_gateways(self):
        self.topology.machines["a"].start(self.servers["a"])
