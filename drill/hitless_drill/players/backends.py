"""Reference peers that stand behind the gateway's proxy, in place of an application."""

from pathlib import Path

import numpy as np

from ..errors import CannotRun
from ..setting import Setting
from ..site import addresses
from ..site.host import Host
from ..workload import profiles, schedule
from . import peers

RECORD = "application.record"

_ENTRY = np.dtype([("time_ns", "<i8"), *schedule.ENTRY.descr])
_QUIT, _UP = 8, 33


def address_of(setting: Setting, index: int) -> str:
    return str(setting.network.peer(setting.workload.peers.count + index, 1)[0])


def pool_of(setting: Setting) -> dict[str, object]:
    """The table of the gateway's configuration."""
    own = [address_of(setting, index) for index in range(setting.workload.application.backends)]
    hosts = [f"[{each}]" if ":" in each else each for each in own]
    backends = [f"{each}:{addresses.SCTP_PORT}" for each in hosts]
    return {"backends": backends, "balance": "spread", "udp_port": setting.network.udp_port}


class Backends:
    """Each takes any association, which it knows by the source port. The proxy leaves a peer its own where it can."""

    def __init__(self, setting: Setting, hosts: list[Host]) -> None:
        workload = setting.workload
        if (
            (workload.peers.initiator, workload.peers.stack, workload.peers.churn_per_s) != ("peer", "usrsctp", 0)
            or (workload.network.signaling, workload.network.routed) != ("one", False)
            or any(each.target in ("application", "peer") or each.do == "stop-reading" for each in workload.fault)
        ):
            raise CannotRun("backends need usrsctp peers that dial and stay, one network, and faults that spare both")
        self._setting = setting
        gateway = ",".join(setting.network.addresses_of(*addresses.MACHINES))
        table = setting.path("application.table")
        lines = (
            f"{one.index} {addresses.SCTP_PORT} {one.peer_port} {gateway} listen\n"
            for one in peers.associations(setting)
        )
        table.write_text("".join(lines))
        self.players = {}
        for index, host in enumerate(hosts):
            command = [setting.tool("hitless-peer"), "--associations", table, "--record", self._record_of(host.name)]
            command += peers.stack_options(setting, "usrsctp", [address_of(setting, index)], setting.network.udp_port)
            command += profiles.options(workload.peers.profile_of(0))
            player = self.players[host.name] = peers.ReferencePeer(host.name, command, setting.log(host.name))
            player.order("open", "open")
            host.programs.append(player)

    def _record_of(self, name: str) -> Path:
        return Path(self._setting.path(f"{name}.record"))

    def deal_schedule(self) -> None:
        """Once every association is up, each backend gets the messages of those that it has."""
        entries = np.fromfile(peers.outbound_schedule(self._setting), schedule.ENTRY)
        for name, player in self.players.items():
            record = np.fromfile(self._record_of(name), _ENTRY)
            own = record["association"][record["kind"] == _UP]
            path = self._setting.path(f"{name}.schedule")
            entries[np.isin(entries["association"], own)].tofile(path)
            player.order("play", f"play {path}")

    def join_records(self) -> None:
        """The judge takes them for one program."""
        joined = np.concatenate([np.fromfile(self._record_of(name), _ENTRY) for name in self.players])
        joined = joined[np.argsort(joined["time_ns"], kind="stable")]
        is_kept = joined["kind"] != _QUIT
        is_kept[-1] = True
        joined[is_kept].tofile(self._setting.path(RECORD))
        for name in self.players:
            self._record_of(name).unlink()
