"""Three pairs share two machines and one etcd, and are run from the office while their peers send."""

import json
import re
import subprocess
from pathlib import Path

import pytest
from far_peer import FarPeer, add_router
from rig import OFFICE, PATIENCE, Gateway, await_protection, eventually, start_etcd

PACKAGING = Path(__file__).parents[2] / "packaging"
ETCD = f"http://{OFFICE}:2379"
PAIRS = ("east", "north", "west")
NAMED = '[peer.hlr]\naddresses = ["10.9.0.0/24"]'


def _init(site, pair, number, *options):
    command = f"""init {pair} --instance {number} --service 192.0.2.{number}1/24,192.0.2.{number}2/24 --interface eth0
        --transport udp --link 198.51.100.1,198.51.100.2 --management 203.0.113.1,203.0.113.2
        --etcd {ETCD} --etcd-in-clear"""
    site.office.ask(*command.split(), *options)


class Instance(Gateway):
    def __init__(self, machine, config):
        self.host, self.config = machine.host, config
        self.append(PATIENCE)
        self.start()


class Fleet:
    def __init__(self, site):
        self.site, self.router, self.gateways = site, add_router(site), {}
        start_etcd(site.office, ETCD)
        for number, pair in enumerate(PAIRS, 1):
            _init(site, pair, number, "--state-dir", "state", "--run-dir", "run")
            site.office.shell(f"ETCDCTL_ENDPOINTS={ETCD} ETCDCTL_USER=root:secret sh {pair}/arbiter/add-user.sh")
            site.office.shell(f"mkdir -p keys; cp {pair}/fleet/* keys")
            for node in "ab":
                self.gateways[pair, node] = Instance(getattr(site, node), site.folder / pair / node / "hitless.toml")
            endpoints = (f"203.0.113.{machine}:74{number + 1}1" for machine in (1, 2))
            site.office.start("hitless-echo", "echo", f"{pair}/application/echo.key", *endpoints)
        await_protection(*self.gateways.values())

    def start_traffic(self, seconds):
        peers = [
            FarPeer(
                self.site,
                self.router,
                "usrsctp",
                "--udp-port",
                9899,
                number=each,
                dials=f"192.0.2.{each}",
                seconds=seconds,
            )
            for each in (11, 21, 31)
        ]
        for peer in peers:
            peer.await_echoes(5)
        return peers

    def ask(self, *arguments, expect=0):
        login = ("--endpoints", ETCD, "--user", "root", "--password-file", "root.password", "--etcd-in-clear")
        return self.site.office.ask("fleet", *arguments, *login, expect=expect)

    def change(self, *arguments, expect=0):
        return self.ask(*arguments, "--key-dir", "keys", "--settle", 0.2, expect=expect)

    def find(self, peer, expect=0):
        return [(row["pair"], row["associations"]) for row in self.ask("find", peer, expect=expect)["found"]]

    def primaries(self):
        return "".join(self.gateways[pair, "b"].status()["primary"] for pair in PAIRS)


@pytest.fixture
def fleet(make_site, monkeypatch):
    monkeypatch.setenv("SUDO_USER", "alice\nforged")
    return Fleet(make_site())


def test_reload_is_rehearsed_goes_pair_by_pair_and_stops_at_the_first_that_fails(fleet):
    peers = fleet.start_traffic(seconds=5)
    for place, gateway in fleet.gateways.items():
        gateway.append("" if place == ("north", "a") else NAMED)
    rehearsed = fleet.change("reload", "--dry-run", expect=1)
    assert rehearsed["done"] == ["east", "west"] and "peer" in rehearsed["what"]["east"]
    assert "its two files differ" in rehearsed["failed"][0]["why"]
    assert fleet.find("hlr", expect=1) == []

    assert fleet.change("reload", expect=1)["untouched"] == ["west"]
    assert fleet.find("hlr") == [("east", 0)]
    assert fleet.gateways["north", "a"].status()["redundant"]

    fleet.gateways["north", "a"].append(NAMED)
    assert fleet.gateways["north", "a"].ask("reload", "--dry-run")["changed"]
    assert fleet.change("reload")["done"] == list(PAIRS)
    assert fleet.find("10.9.0.7") == [(pair, 0) for pair in PAIRS]
    assert fleet.find("10.8.0.21") == [("north", 1)]
    for peer in peers:
        peer.expect_every_echo()
    told = f'west/a command: /reload was asked for by {OFFICE}, as the user "alice\\nforged".'
    assert told in (fleet.site.folder / "log").read_text()


def test_reload_stops_at_a_pair_that_is_not_protected_afterwards(fleet):
    fleet.start_traffic(seconds=1)
    fleet.site.b.host.shell(
        "nft 'add table ip wall; add chain ip wall in { type filter hook input priority 0; };"
        " add rule ip wall in ip daddr 192.0.2.22 drop'"
    )
    eventually(lambda: fleet.gateways["north", "a"].status()["flaws"])
    result = fleet.change("reload", "--timeout", 3, expect=1)
    assert (result["done"], result["untouched"]) == (["east"], ["west"])
    assert "is not protected" in result["failed"][0]["why"]


def test_primaries_leave_a_site_which_then_loses_power(fleet):
    peers = fleet.start_traffic(seconds=5)
    assert "both its machines" in fleet.change("switchover", "--off", "203.0.113.0/24", expect=1)["failed"][0]["why"]
    assert fleet.change("switchover", "--off", "203.0.113.1", "--dry-run")["what"]["west"] == "would switch over to b"
    assert fleet.primaries() == "aaa"

    fleet.site.office.shell("cp keys/east.key keys/north.key")
    assert "not signed" in fleet.change("switchover", "--off", "203.0.113.1", expect=1)["failed"][0]["why"]
    assert fleet.primaries() == "baa"
    fleet.site.office.shell("hitless admin-key --key-file north/a/pair.key >keys/north.key")
    assert fleet.change("switchover", "--off", "203.0.113.1")["what"]["east"] == "b is the primary already"
    assert fleet.primaries() == "bbb"

    fleet.site.office.shell("ip link set to-a nomaster")
    for peer in peers:
        peer.expect_every_echo()
    targets = [f"203.0.113.{machine}:74{tens}2" for machine in (1, 2) for tens in (2, 3, 4)]
    assert fleet.ask("targets") == [{"targets": targets}]


def test_templated_unit_makes_the_folders_that_an_instance_uses(make_site):
    site = make_site()
    _init(site, "east", 1)
    command = ["sed", "-f", PACKAGING / "instance.sed", PACKAGING / "debian/hitless.service"]
    unit = dict(re.findall(r"^(\w+)=(.*)", subprocess.check_output(command, text=True).replace("%i", "east"), re.M))
    config = (site.folder / "east/a/hitless.toml").read_text()
    assert f"state_dir = {json.dumps('/var/lib/' + unit['StateDirectory'])}" in config
    assert f"run_dir = {json.dumps('/run/' + unit['RuntimeDirectory'])}" in config
    assert unit["Environment"] == "HITLESS_CONFIG=/etc/hitless/east/hitless.toml"
