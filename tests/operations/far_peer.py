"""The reference peer, with its stack's own timers, behind a Linux router that may filter and translate."""

import os
import struct
import subprocess
import time
from pathlib import Path

from rig import PEER, Host, eventually

GUEST = Path(__file__).parents[2] / "tools/guest.sh"
PORT = 2905
ENTRY, RECORD = struct.Struct("<qQIIIHBB"), struct.Struct("<qqQIIIHBB")
SEND, RECEIVED, ENDINGS = 1, 20, (34, 35, 36, 37)


def load_rules(host, rules):
    assert host.start("nft", rules).wait() == 0


def add_router(site, rules=""):
    """It is PEER to the gateways, and 10.8.0.1 on the bridge `far`."""
    router = site._add_host("router", PEER)
    router.shell("ip link add far up type bridge; ip address add 10.8.0.1/24 dev far; sysctl -qw net.ipv4.ip_forward=1")
    router.shell("ethtool -K far tx off")
    for gateway in site.a, site.b:
        gateway.host.shell(f"ip route add 10.8.0.0/24 via {PEER} dev eth0 onlink")
    if rules:
        load_rules(router, rules)
    return router


def cut_power(site, name):
    site.office.shell(f"ip link set to-{name} nomaster")
    getattr(site, name).kill()


class FarPeer:
    """Sends `rate` messages a second on its associations in turn, for `seconds`, and the application echoes them."""

    def __init__(
        self, site, router, stack, *options, number=10, dials="192.0.2.1", seconds=3, size=100, rate=20, links=1
    ):
        self.folder = site.folder / f"peer{number}"
        self.folder.mkdir()
        self.count, self.links = seconds * rate, links
        (self.folder / "table").write_text(
            "".join(f"{each} {PORT + each} {PORT} {dials} dial\n" for each in range(links))
        )
        entries = (
            ENTRY.pack(each * 10**9 // rate, each + 1, each % links, size, 3, 0, SEND, 0)
            for each in range(self.count)
        )
        (self.folder / "schedule").write_bytes(b"".join(entries))

        host = Host(site.folder, beside=site.office)
        site.hosts.append(host)
        router.shell(f"ip link add to{number} up master far type veth peer name wire netns {host.pid}")
        router.shell(f"ethtool -K to{number} tx off")
        address, route = f"10.8.0.{number}", "ip route add default via 10.8.0.1"
        command = ["hitless-peer", "--stack", stack, "--address", address, "--redial-ms", 600_000, *options]
        for option, name in ("associations", "table"), ("schedule", "schedule"), ("record", "record"):
            command += [f"--{option}", self.folder / name]
        if stack == "linux":
            host.shell("ip link set wire arp off up")
            command[0] = Path(os.environ["HITLESS_BIN"]) / "hitless-peer"
            guest = ["env", f"GUEST_WRITABLE={self.folder}", f"GUEST_SETUP={route}", GUEST, "wire", f"{address}/24"]
            command = [*guest, *command]
        else:
            host.shell(f"ip link set wire up; ip address add {address}/24 dev wire; {route}")
        self.process = host.start(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.process.stdout.readline() == "ready\n"
        self._tell(f"clock {time.time_ns()}", "open", f"start {time.time_ns() + 500_000_000}")

    def _tell(self, *commands):
        print(*commands, sep="\n", file=self.process.stdin, flush=True)

    def _ids(self, *kinds):
        data = (self.folder / "record").read_bytes()
        records = RECORD.iter_unpack(data[: len(data) - len(data) % RECORD.size])
        return [record[2] for record in records if record[7] in kinds]

    def await_echoes(self, count):
        eventually(lambda: len(self._ids(RECEIVED)) >= count or self._ids(*ENDINGS), seconds=15)
        assert not self._ids(*ENDINGS), "the association has ended"

    def expect_every_echo(self):
        self.await_echoes(self.count)
        echoed, sent = (
            sorted(ids, key=lambda each: each % self.links) for ids in (self._ids(RECEIVED), range(1, self.count + 1))
        )
        assert echoed == sent

    def close(self):
        """A guest outlives a script that is killed."""
        self.process.terminate()
        self.process.wait()
