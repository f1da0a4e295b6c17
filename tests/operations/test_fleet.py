"""Three pairs on one etcd, each with a user of its own."""

import os
import signal
import threading
import time

import pytest
from rig import Gateway, Host, await_protection, eventually, start_etcd

ETCD = "http://127.0.0.1:2379"
PAIRS = ("east", "north", "west")


class Fleet:
    def __init__(self, folder):
        self.folder = folder
        self.host = Host(folder)
        self.gateways = {}
        self.restarted = []
        self.broken = set()
        self.silences_etcd = set()

    def start(self):
        start_etcd(self.host, ETCD)
        self.etcd = self.host.processes[-1]
        for number, pair in enumerate(PAIRS, 1):
            self._start_pair(pair, number)
        await_protection(*self.gateways.values())

    def _start_pair(self, pair, number):
        service, link, management = (f"127.{number}.{net}.1,127.{number}.{net}.2" for net in (1, 2, 3))
        self.host.ask("init", pair, "--service", service, "--link", link, "--management", management, "--etcd", ETCD)
        self.host.shell(f"ETCDCTL_USER=root:secret sh {pair}/arbiter/add-user.sh")
        for node, address in zip("ab", management.split(",")):
            self.gateways[pair, node] = Gateway(self.host, self.folder / pair / node / "hitless.toml", address)
            self.gateways[pair, node].start()

    def ask(self, *arguments, expect=0):
        login = ("--endpoints", ETCD, "--user", "root", "--password-file", "root.password")
        return self.host.ask("fleet", *arguments, *login, expect=expect)

    def roll(self, *options, expect=0):
        """The roll's command asks for each restart through a pipe, as it would ask systemd."""
        os.mkfifo(self.folder / "requests")
        with open(os.open(self.folder / "requests", os.O_RDWR)) as requests:
            manager = threading.Thread(target=self._restart_each, args=[requests])
            manager.start()
            try:
                command = "echo {pair} {node} {address} >requests"
                return self.ask("roll", "--run", command, "--settle", 0.3, *options, expect=expect)
            finally:
                (self.folder / "requests").write_text("end\n")
                manager.join()

    def _restart_each(self, requests):
        for request in iter(requests.readline, "end\n"):
            pair, node, address = request.split()
            gateway = self.gateways[pair, node]
            assert address == gateway.management
            self.restarted.append((pair, node))
            if (pair, node) in self.silences_etcd:
                self.etcd.send_signal(signal.SIGSTOP)
            gateway.process.terminate()
            if (pair, node) in self.silences_etcd:
                time.sleep(0.7)
                self.etcd.send_signal(signal.SIGCONT)
            gateway.process.wait()
            if (pair, node) not in self.broken:
                gateway.start()


@pytest.fixture
def fleet(folder):
    fleet = Fleet(folder)
    try:
        fleet.start()
        yield fleet
    finally:
        fleet.host.close()


def test_status_lists_the_worst_first_and_does_not_take_the_records_word(fleet):
    assert [each["health"] for each in fleet.ask("status")] == ["protected"] * 3
    for node in "ab":
        fleet.gateways["west", node].process.send_signal(signal.SIGSTOP)
    for place in (("west", "a"), ("west", "b"), ("north", "b")):
        fleet.gateways[place].kill()
    eventually(lambda: not fleet.gateways["north", "a"].status()["redundant"])
    listed = [(each["pair"], each["health"]) for each in fleet.ask("status", expect=3)]
    assert listed == [("west", "down"), ("north", "unprotected"), ("east", "protected")]
    assert len(fleet.ask("status", "--pairs", "e*")) == 1

    as_east = "etcdctl --user hitless-east:$(cat east/a/etcd.password) put /hitless/pairs"
    fleet.host.shell(f"{as_east}/east/note x; ! {as_east}/north/record x")


def test_roll_restarts_every_standby_before_its_primary_and_no_failure_is_seen(fleet):
    assert fleet.roll()["done"] == list(PAIRS)
    assert fleet.restarted[:2] == [("east", "b"), ("east", "a")]
    for pair in PAIRS:
        assert [node for name, node in fleet.restarted if name == pair] == ["b", "a"]
        assert [each["reason"] for each in fleet.gateways[pair, "a"].ask("history")] == ["first-start", "switchover"]


def test_a_roll_bears_a_silence_of_etcd_as_a_primary_is_stopped(fleet):
    fleet.silences_etcd.add(("east", "a"))
    assert fleet.roll("--pairs", "east")["done"] == ["east"]
    assert [each["reason"] for each in fleet.gateways["east", "a"].ask("history")] == ["first-start", "switchover"]


def test_roll_goes_on_behind_a_pair_in_maintenance_and_says_that_it_is_incomplete(fleet):
    fleet.host.ask("maintenance", "on", "--config", fleet.gateways["east", "b"].config)
    result = fleet.roll("--pairs", "[ew]*", expect=1)
    assert (result["done"], result["failed"], result["untouched"]) == (["west"], [], ["east"])


def test_roll_stops_at_the_first_pair_that_does_not_regain_protection(fleet):
    fleet.broken.add(("north", "b"))
    result = fleet.roll("--at-once", 1, "--timeout", 4, expect=1)
    assert (result["done"], result["failed"][0]["pair"], result["untouched"]) == (["east"], "north", ["west"])
    assert ("north", "a") not in fleet.restarted
