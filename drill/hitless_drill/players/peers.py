"""The reference peers: their associations, their options and, for the kernel's stack, their guests."""

import asyncio
import os
import time
from pathlib import Path
from typing import NamedTuple

from ..errors import CannotRun
from ..site import addresses, middleboxes
from ..workload import profiles, schedule
from .player import Player

# How long to try one of the gateway's addresses is the choice of a switch's program, not of its stack.
_DIALING = ("--init-max-retrans", 2, "--init-rto-max-ms", 3000)
_CLOCK_SAMPLES = 40
_LARGEST_LEAN_MESSAGE = 1400
_GUEST = Path(__file__).parents[3] / "tools/guest.sh"


class Association(NamedTuple):
    index: int
    peer: int
    peer_port: int
    peer_addresses: tuple


def associations(setting):
    """Associations are dealt to the peers in turn, and each has a port of its own there, or before a proxy anywhere."""
    peers = setting.workload.peers
    own = [setting.network.peer(peer, peers.addresses) for peer in range(peers.count)]
    sharing = 1 if setting.workload.application.backends else peers.count
    return [
        Association(index, index % peers.count, setting.network.peer_port(index, sharing), own[index % peers.count])
        for index in range(peers.associations)
    ]


def write_gateway_table(setting, path, verb):
    """The associations as the gateway's side sees them."""
    lines = (
        f"{each.index} {addresses.SCTP_PORT} {each.peer_port} {','.join(each.peer_addresses)} {verb}\n"
        for each in associations(setting)
    )
    path.write_text("".join(lines))
    return path


def inbound_schedule(setting, peer):
    return setting.path(f"peers/{peer}.schedule")


def outbound_schedule(setting):
    return setting.path("application.schedule")


def stack_options(setting, stack, own_addresses, udp_port):
    workload = setting.workload
    options = ["--address", ",".join(own_addresses), *(() if stack == "lean" else ("--stack", stack, *_DIALING))]
    options += ["--streams", workload.peers.streams, "--receive-window", workload.peers.receive_window]
    if workload.peers.transport == "udp":
        options += ["--udp-port", udp_port, "--remote-udp-port", setting.network.udp_port]
    if workload.has("withhold"):
        options.append("--unlimited-chunk-sends")
    return options


class ReferencePeer(Player):
    def begin(self, origin_ns):
        """A peer that is started again passes over what fell due before."""
        first_life = self.lives
        self.order(
            "start", lambda: f"start {origin_ns} {0 if self.lives == first_life else time.time_ns() - origin_ns}"
        )


class GuestPeer(ReferencePeer):
    def on_ready(self):
        self._setting_clock = asyncio.ensure_future(self._set_clock())

    async def _set_clock(self):
        for _ in range(_CLOCK_SAMPLES):
            self.tell(f"clock {time.time_ns()}")
            await asyncio.sleep(0.003)
        super().on_ready()


def install(setting, hosts):
    """Puts a peer on each host, and returns the peers with what the manifest says of each."""
    everyone = associations(setting)
    installed = [_install(setting, host, index, everyone[index :: len(hosts)]) for index, host in enumerate(hosts)]
    return [player for player, _ in installed], [description for _, description in installed]


def _install(setting, host, index, own):
    peers = setting.workload.peers
    profile, own_addresses = peers.profile_of(index), own[0].peer_addresses
    machines = addresses.MACHINES[: 1 if setting.subject == "single" else 2]
    gateway = ",".join(middleboxes.addresses_to_dial(setting, machines[::-1] if setting.via_standby else machines))
    bound = (middleboxes.PRIVATE_ADDRESS,) if host.behind else own_addresses
    verb = "dial" if peers.initiator == "peer" else "listen"
    table, record = setting.path(f"peers/{index}.table"), f"peers/{index}.record"
    table.write_text("".join(f"{each.index} {each.peer_port} {addresses.SCTP_PORT} {gateway} {verb}\n" for each in own))
    stack = "lean" if index in _lean_peers(setting) else peers.stack
    command = [
        setting.tool("hitless-lean-peer" if stack == "lean" else "hitless-peer"),
        *stack_options(setting, stack, bound, setting.network.peer_udp_port(index)),
    ]
    command += [*profiles.options(profile), "--associations", table]
    command += ["--schedule", inbound_schedule(setting, index), "--record", setting.path(record)]
    entering = ["nsenter", f"--net={host.behind.namespace_path}"] if host.behind else []
    if peers.stack == "linux":
        player = GuestPeer(
            host.name, entering + _in_guest(setting, host, index, bound, command), setting.log(host.name)
        )
    else:
        player = ReferencePeer(host.name, entering + command, setting.log(host.name))
    host.programs.append(player)
    description = {
        "name": host.name,
        "profile": profile,
        "stack": stack,
        "addresses": own_addresses,
        "associations": [each.index for each in own],
        "records": [record],
    }
    return player, description


def _lean_peers(setting):
    """The witnesses are the least busy peers: a real stack could not carry the hottest association of such a load."""
    if setting.witnesses is None:
        return ()
    workload, peers = setting.workload, setting.workload.peers
    too_much = (
        setting.network.ipv6
        or (peers.stack, peers.addresses, peers.initiator, peers.churn_per_s) != ("usrsctp", 1, "peer", 0)
        or max(size for size, _ in workload.traffic.sizes) > _LARGEST_LEAN_MESSAGE
        or any(each.target == "peer" or each.do in ("peers-stop-reading", "withhold") for each in workload.fault)
        or {"asconf", "stock"} & set(peers.profile)
    )
    if too_much:
        raise CannotRun("--lean: this workload asks more of a peer than the lean one has; see drill/README.md")
    shares = schedule.shares_of_peers(workload)
    order = sorted(range(peers.count), key=shares.__getitem__)
    witnessed = sum(shares[index] for index in order[: setting.witnesses])
    setting.note(f"{setting.witnesses} usrsctp peers carried {witnessed:.1%} of the load, and lean ones the rest.")
    return order[setting.witnesses :]


def _in_guest(setting, host, index, bound, command):
    """A guest has one processor, and keeps up only if it stays on one core."""
    cores = sorted(os.sched_getaffinity(0))
    core = cores[(setting.sandbox.outer_pid + index) % len(cores)]  # Two drills at once choose differently.
    own_addresses = ",".join(map(setting.network.with_prefix, bound))
    guest = [_GUEST, ",".join(port.interface for port in host.signaling_ports), own_addresses]
    routes = "".join(f"ip route add {route}\n" for each in setting.network.networks for route in each.routes_of_peers)
    if host.behind:
        routes = f"ip route add {middleboxes.DEFAULT_ROUTE}"
    launcher = ["env", "GUEST_MEMORY=1G", f"GUEST_WRITABLE={setting.folder}", f"GUEST_SETUP={routes}"]
    launcher += ["taskset", "-c", core]
    return [*launcher, *guest, *command, "--flush-ms", 20]
