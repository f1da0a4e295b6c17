"""--hold: a pair with an echo application, left running for a client of one's own and faults by hand."""

import os

from ..faults.injector import Injector
from ..site import addresses
from ..site.program import Program, lines_from
from ..site.sandbox import SCRATCH
from ..site.topology import Topology
from ..subjects import configuration
from ..subjects.arbiters import ARBITERS
from ..subjects.pair import Pair
from ..workload import schema
from ..workload.workload import MACHINE_ROLES, ONE_WAYS, Fault

_FAULTS = SCRATCH / "faults"
_BY_HAND = ("switchover", "kill", "power-off", "wipe", "pause", "isolate", "deaf", "mute")
_BY_HAND += ("cut-peers", "cut-management", "cut-arbiter", "cut-link")


async def run(setting, progress):
    arbiter = ARBITERS[setting.arbiter](setting)
    topology = Topology(setting, peer_count=0, arbiter=arbiter.host, visitor=True)
    pair = Pair(setting, topology, progress.announce, arbiter)
    listener = {"port": addresses.SCTP_PORT, "application": configuration.APPLICATION}
    listeners = [listener | {"transport": transport} for transport in ("udp", "ip")]
    pair.install({"listener": listeners, "group": {}})  # A visitor meets the gateway's defaults, not the workload's.
    echoes = {}
    for host in pair.application_hosts():
        command = [
            setting.tool("hitless-echo"),
            configuration.APPLICATION,
            configuration.key_file(setting, "application"),
        ]
        echo = Program(f"echo on {host.name}", command + pair.endpoints(host), setting.log(f"echo-{host.name}"))
        echoes[host] = echo
        host.programs.append(echo)
    for wire in topology.wires.values():
        topology.switch.host.start(wire)
    await arbiter.bring_up()
    topology.start_routing()
    await pair.start_gateways()
    await topology.require_routes()
    for host, echo in echoes.items():
        host.start(echo)

    os.mkfifo(_FAULTS)
    progress.say(_instructions(setting, topology, pair))
    injector = Injector(pair, peers=[])
    async for line in await lines_from(open(_FAULTS, "r+b", buffering=0)):  # Also a writer, so that it never ends.
        try:
            injector.strike([parse_fault(line.decode())])
        except ValueError as error:
            progress.say(f"{line.decode().strip()}: {error}")


def parse_fault(line):
    """Reads `DO [TARGET] [ONE_WAY] [SECONDS]`."""
    do, *words = line.split() or [""]
    values = {"do": schema.one_of(*_BY_HAND)(do)}
    for word in words:
        if word[0].isdigit():
            values["for_s"] = float(word)
        elif do == "cut-link" or word in ONE_WAYS["cut-peers"]:
            values["one_way"] = word
        else:
            values["target"] = schema.one_of(*MACHINE_ROLES, "arbiter")(word)
    try:
        return schema.read(Fault, values)
    except schema.BadKey as error:
        raise ValueError(f"{error.path[-1]}: {error.problem}") from None


def _instructions(setting, topology, pair):
    outside = f"/proc/{setting.sandbox.outer_pid}"
    enter = f"nsenter -t {setting.sandbox.outer_pid} -m -p -w{os.getcwd()}"
    if not setting.sandbox.privileged:
        enter += " -U --preserve-credentials"
    a, b = setting.network.service.values()

    def on(host):
        return f"{enter} --net={outside}/fd/{host.namespace}"

    ask = "\n".join(
        f"  {on(host)} {setting.hitless()} status --config {pair.configurations[name]}"
        for name, host in topology.machines.items()
    )
    return f"""
The pair is running, with an echo on SCTP port {addresses.SCTP_PORT} of {a} and {b},
over UDP port {setting.network.udp_port} and directly over IP. Ctrl-C ends it. In another terminal:

Run a client of your own, on a host with the address {setting.network.visitor}:
  {on(topology.visitor)} COMMAND
Read what comes back: the echo is one loop, so while it waits for room to send to one client, it serves no other.

Ask a machine how it is, or give it any other command, and read a log:
{ask}
  {enter} tail -f {setting.log("a")}

Strike a fault. Without the number of seconds it lasts for ever:
  echo 'power-off primary 5' > {outside}/root{_FAULTS}

  switchover
  kill | power-off | wipe | pause | isolate   primary | standby | arbiter   [SECONDS]
  deaf | mute | cut-management                primary | standby | arbiter   [SECONDS]
  cut-peers   [inbound | outbound]            primary | standby             [SECONDS]
  cut-arbiter                                 primary | standby             [SECONDS]
  cut-link                                    [to-standby | to-primary]     [SECONDS]
"""
