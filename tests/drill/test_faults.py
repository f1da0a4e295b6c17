"""The faults must be what they claim to be, or a pass means nothing. Here they strike stand-ins for the gateway."""

import asyncio
import os
import socket
import time
from pathlib import Path

from hitless_drill.faults.injector import Injector
from hitless_drill.setting import Setting
from hitless_drill.site import addresses, linux, sandbox
from hitless_drill.site.disk import LoopDisk
from hitless_drill.site.program import Program
from hitless_drill.site.topology import Topology
from hitless_drill.subjects.pair import Pair
from hitless_drill.subjects.spares import by_machine
from hitless_drill.workload import workload
from hitless_drill.workload.workload import Fault

BIN = Path(os.environ["HITLESS_BIN"])

# Answers each datagram, and holds each connection open.
STAND_IN = """
import socket
listener = socket.create_server(("", 7))
echo = socket.socket(type=socket.SOCK_DGRAM)
echo.bind(("", 7))
while True:
    echo.sendto(*echo.recvfrom(2000))
"""


class Site(Pair):
    """Two machines that run the stand-in, with `a` as primary for good."""

    def __init__(self, inside, text):
        setting = Setting(workload.parse(text, ""), inside, sandbox.SCRATCH, BIN, BIN)
        super(Pair, self).__init__(setting, Topology(setting, peer_count=0), lambda *_: None)
        self.history = [{"record": by_machine({"primary": {"node": "a"}, "standby": None})}]
        self.a, self.b = self.topology.machines.values()
        for host in (self.a, self.b):
            self.servers[host.name] = Program(host.name, ["/usr/bin/python3", "-c", STAND_IN], setting.log(host.name))
            host.programs.append(self.servers[host.name])
            host.start(self.servers[host.name])
        for wire in self.topology.wires.values():
            self.topology.switch.host.start(wire)
        self.injector = Injector(self, peers=[])

    def strike(self, **fault):
        return self.injector.strike([Fault(**fault)])

    @staticmethod
    def connect(host, address, kind=socket.SOCK_DGRAM):
        with host.entered():
            client = socket.socket(type=kind)
        client.settimeout(0.2)
        client.connect((address, 7))
        return client

    def answer(self, host, address):
        client = self.connect(host, address)
        client.send(b"?")
        return hear(client)

    async def until_answering(self):
        deadline = time.monotonic() + 20
        while {self.answer(self.b, addresses.LINK["a"]), self.answer(self.a, addresses.LINK["b"])} != {"echo"}:
            assert time.monotonic() < deadline
            await asyncio.sleep(0.02)


def hear(client):
    try:
        return "echo" if client.recv(2000) else "closed"
    except TimeoutError:
        return "silence"
    except ConnectionError:
        return "closed"


def on_site(text=""):
    """Makes a test of a coroutine that is given a Site. It runs in a sandbox, where a failure prints its traceback."""

    def decorate(scenario):
        async def play(inside):
            site = Site(inside, text)
            await site.until_answering()
            await scenario(site)
            return 0

        def test():
            child = os.fork()
            if child == 0:
                os._exit(sandbox.run_inside(lambda inside: asyncio.run(play(inside))))
            assert os.waitpid(child, 0)[1] == 0

        return test

    return decorate


@on_site()
async def test_after_kill_the_kernel_still_answers(site):
    connection = site.connect(site.b, addresses.LINK["a"], socket.SOCK_STREAM)
    await site.strike(do="kill")
    assert hear(connection) == "closed"
    await site.servers["a"].exited()  # Its sockets close one by one, and the last could still take the datagram.
    assert site.answer(site.b, addresses.LINK["a"]) == "closed"


@on_site()
async def test_power_off_is_silent_until_the_host_is_back(site):
    connection = site.connect(site.b, addresses.LINK["a"], socket.SOCK_STREAM)
    await site.strike(do="power-off")
    assert hear(connection) == "silence"
    assert site.answer(site.b, site.setting.management("a")) == "silence"


@on_site()
async def test_a_host_comes_back_without_addresses_rules_or_filters(site):
    with site.a.entered():
        linux.ip("address add 10.1.0.1/16 dev peers0")
        linux.run("nft", "add table inet left_behind")
        linux.run("tc", "qdisc", "add", "dev", "peers0", "clsact")
    await site.strike(do="power-off", for_s=0.01)
    await site.until_answering()
    state = site.a.run("sh", "-c", "ip address; nft list ruleset; tc qdisc")[1]
    assert not any(trace in state for trace in ("10.1.0.1", "left_behind", "clsact"))


@on_site()
async def test_a_disk_keeps_only_what_was_synced_and_nothing_after_a_wipe(site):
    path = site.a.disk.path / "wal"
    with open(path, "w", buffering=1) as wal:
        print("synced", file=wal)
        os.fsync(wal)
        print("not synced", file=wal)
    await site.strike(do="power-off", for_s=0.01)
    assert path.read_text() == ("synced\n" if isinstance(site.a.disk, LoopDisk) else "synced\nnot synced\n")
    await site.strike(do="wipe", for_s=0.01)
    assert not list(site.a.disk.path.iterdir())


@on_site()
async def test_what_is_sent_to_a_paused_host_waits_for_the_last_pause_to_end(site):
    longer = site.strike(do="pause", for_s=1)
    await site.strike(do="pause", for_s=0.01)
    client = site.connect(site.b, addresses.LINK["a"])
    client.send(b"?")
    assert hear(client) == "silence"
    await longer
    client.settimeout(5)
    assert hear(client) == "echo"


@on_site()
async def test_a_one_way_cut_leaves_the_other_way_and_the_other_networks(site):
    await site.strike(do="cut-link", one_way="to-standby")
    for sender, receiver, heard in ((site.a, site.b, "silence"), (site.b, site.a, "echo")):
        with receiver.entered():
            listener = socket.socket(type=socket.SOCK_DGRAM)
        listener.bind(("", 9))
        listener.settimeout(0.2)
        site.connect(sender, addresses.LINK[receiver.name]).sendto(b"?", (addresses.LINK[receiver.name], 9))
        assert hear(listener) == heard
    assert site.answer(site.a, site.setting.management("b")) == "echo"


@on_site()
async def test_a_deaf_host_is_heard_and_a_mute_one_hears(site):
    listeners = {}
    for host, mate in ((site.a, site.b), (site.b, site.a)):
        assert site.answer(host, addresses.LINK[mate.name]) == "echo"  # Neither could find its neighbour later.
        with host.entered():
            listeners[host] = socket.socket(type=socket.SOCK_DGRAM)
        listeners[host].bind(("", 9))
        listeners[host].settimeout(0.1)
    for do, heard in (("deaf", site.a), ("mute", site.b)):
        ended = site.strike(do=do, for_s=0.01)
        for sender, receiver in ((site.a, site.b), (site.b, site.a)):
            site.connect(sender, addresses.LINK[receiver.name]).sendto(b"?", (addresses.LINK[receiver.name], 9))
            assert hear(listeners[receiver]) == ("echo" if sender is heard else "silence")
        await ended


@on_site("[network]\nlink_loss_percent = 30")
async def test_the_link_loses_its_share_of_frames_each_way(site):
    client = site.connect(site.a, addresses.LINK["b"])
    client.settimeout(1)
    for _ in range(200):
        client.send(b"?")
    echoes = 0
    while hear(client) == "echo":
        echoes += 1
    assert 60 < echoes < 136  # 98 are expected, give or take 7


@on_site("[network]\nlink_delay_ms = 30\nlink_mbit_s = 1")
async def test_the_link_has_its_delay_and_its_cap(site):
    began = time.monotonic()
    assert site.answer(site.a, addresses.LINK["b"]) == "echo"
    assert time.monotonic() - began >= 0.06
    client = site.connect(site.a, addresses.LINK["b"])
    for _ in range(500):
        client.send(bytes(1400))
    echoes = 0
    while hear(client) == "echo":
        echoes += 1
    assert 0 < echoes < 150
