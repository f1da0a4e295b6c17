#!/usr/bin/python3
"""Pairs that share spares on one etcd, each machine in a namespace of its own.

Run as a program, it has thirty pairs share three spares, and five machines die for good:

    HITLESS_BIN=build/bin tests/operations/spared_fleet.py
"""

import base64
import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from rig import SWITCH_MAC, Gateway, Host, await_protection, eventually

OFFICE = "10.3.255.1"
ETCD = f"http://{OFFICE}:2379"
PEER = "http://127.0.0.1:2380"


class SpareMachine:
    def __init__(self, host, name, pairs):
        self.host, self.name, self.pairs, self.process = host, name, pairs, None

    def start(self):
        self.process = self.host.start("hitless", "spare", "--name", self.name, self.pairs)

    def kill(self):
        self.process.kill()
        self.process.wait()


class SparedFleet:
    def __init__(self, folder, pairs, spares, settings="", tables="", spares_name=None):
        self.folder, self.settings, self.tables, self.spares_name = folder, settings, tables, spares_name
        self.pairs = [f"pair{number}" for number in range(pairs)]
        self.spares = dict.fromkeys(f"spare{number}" for number in range(spares))  # Their own addresses.
        self.gateways, self.spare_machines = {}, {}
        self.office = Host(folder)
        self.hosts = [self.office]

    def start(self):
        self.office.shell(
            f"ip link add switch address {SWITCH_MAC} up type bridge; ip address add {OFFICE}/16 dev switch"
        )
        urls = ("--listen-client-urls", f"{ETCD},http://127.0.0.1:2379", "--advertise-client-urls", ETCD)
        urls += ("--listen-peer-urls", PEER, "--initial-advertise-peer-urls", PEER)
        self.office.start("etcd", *urls, "--initial-cluster", f"default={PEER}")
        eventually(lambda: self.office.run("etcdctl", "user", "add", "root:secret").returncode == 0)
        self.office.shell("etcdctl auth enable; echo secret >root.password")
        for number, pair in enumerate(self.pairs):
            self._start_pair(pair, number)
        await_protection(*self.gateways.values())
        for name in self.spares:
            self._start_spare(name)
        eventually(lambda: [each["state"] for each in self.ask("--spares")] == ["idle"] * len(self.spares))

    def _add_machine(self):
        host, number = Host(self.folder, beside=self.office), len(self.hosts)
        self.hosts.append(host)
        self.office.shell(f"ip link add to{number} up master switch type veth peer name eth0 netns {host.pid}")
        host.shell(
            "ip link set eth0 up" + "".join(f"; ip address add 10.{net}.254.{number}/16 dev eth0" for net in (2, 3))
        )
        return host, f"10.3.254.{number}"

    def _start_pair(self, pair, number):
        service, link, management = (
            f"10.{net}.{number}.1{size},10.{net}.{number}.2{size}" for net, size in ((1, "/16"), (2, ""), (3, ""))
        )
        addresses = ("--service", service, "--link", link, "--management", management)
        self.office.ask(
            "init",
            pair,
            *addresses,
            "--etcd",
            ETCD,
            "--etcd-in-clear",
            "--interface",
            "eth0",
            "--steering",
            "plain",
            "--spares",
            "eth0,eth0",
        )
        self.office.shell(f"ETCDCTL_USER=root:secret sh {pair}/arbiter/add-user.sh")
        for node, address in zip("ab", management.split(",")):
            config = self.folder / pair / node / "hitless.toml"
            text = config.read_text().replace("[spares]", f'[spares]\nname = "{pair}-{node}"\n{self.settings}')
            config.write_text(f"realtime_priority = 0\nio_threads = 1\n{text}\n{self.tables}")
            self.gateways[pair, node] = Gateway(self._add_machine()[0], config, address)
        for node in "ab":
            self.gateways[pair, node].start()

    def _start_spare(self, name):
        host, self.spares[name] = self._add_machine()
        for pair in self.pairs:
            copy = self.folder / name / "pairs" / pair
            shutil.copytree(self.folder / pair / "a", copy, ignore=shutil.ignore_patterns("state", "run"))
            text = (copy / "hitless.toml").read_text()
            for folder in ("state", "run"):
                text = text.replace(f'_dir = "{folder}"', f'_dir = "{self.folder / name / folder}"')
            (copy / "hitless.toml").write_text(text)
        self.spare_machines[name] = SpareMachine(host, self.spares_name or name, self.folder / name / "pairs")
        self.spare_machines[name].start()

    def ask(self, *arguments):
        login = ("--endpoints", ETCD, "--user", "root", "--password-file", "root.password", "--etcd-in-clear")
        return self.office.ask("fleet", "status", *arguments, *login, expect=None)

    def spare_states(self):
        return {each["spare"]: each["serves"] or each["state"] for each in self.ask("--spares")}

    def metric(self, address, name):
        text = self.office.run("curl", "-s", "-m", 1, "--noproxy", "*", f"http://{address}/metrics").stdout
        return next((float(line.split()[-1]) for line in text.splitlines() if line.startswith(name + "{")), None)

    def power_off(self, place):
        gateway = (self.gateways | self.spare_machines)[place]
        self.office.shell(f"ip link set to{self.hosts.index(gateway.host)} down")
        gateway.kill()

    def power_on(self, place):
        gateway = (self.gateways | self.spare_machines)[place]
        self.office.shell(f"ip link set to{self.hosts.index(gateway.host)} up")
        gateway.start()

    def claims(self):
        """Each spare, with every side that any revision of any record has given it."""
        etcdctl = ("etcdctl", "--user", "root:secret", "--write-out", "json")
        keys = ("--prefix", "/hitless/pairs/")
        stored = json.loads(self.office.run(*etcdctl, "get", *keys).stdout)["kvs"]
        last = max(each["mod_revision"] for each in stored if base64.b64decode(each["key"]).endswith(b"/record"))
        watch = self.office.start("timeout", 30, *etcdctl, "watch", "--rev", 1, *keys, stdout=subprocess.PIPE)
        claims = {}
        for written in (event["kv"] for line in watch.stdout for event in json.loads(line)["Events"]):
            key, value = (base64.b64decode(written.get(part, "")) for part in ("key", "value"))
            for node, spare in json.loads(value).get("held_by", {}).items() if key.endswith(b"/record") else ():
                claims.setdefault(spare.partition("@")[0], set()).add(f"{key.decode().split('/')[3]}/{node}")
            if written["mod_revision"] >= last and key.endswith(b"/record"):
                watch.terminate()
                return claims
        raise AssertionError("etcd did not tell the whole history")

    def lose_for_good(self, places, within_s):
        """More machines die than there are spares. Returns how long each pair that got one took to be protected."""
        survivors = {
            pair: f"{self.gateways[pair, 'b' if node == 'a' else 'a'].management}:7412" for pair, node in places
        }
        began = time.monotonic()
        for place in places:
            self.power_off(place)
        eventually(lambda: all(self.metric(each, "hitless_redundant") == 0 for each in survivors.values()))
        took_s = {}
        while len(took_s) < len(self.spares):
            assert time.monotonic() - began < within_s, f"only these were protected again in time: {took_s}"
            for pair, address in survivors.items():
                if pair not in took_s and self.metric(address, "hitless_redundant") == 1:
                    took_s[pair] = round(time.monotonic() - began, 2)
        claims = self.claims()
        assert all(len(sides) == 1 for sides in claims.values()), claims
        states = self.spare_states()
        assert claims == {spare: {side} for spare, side in states.items()}, (claims, states)
        for pair in survivors.keys() - took_s.keys():
            eventually(lambda: self.metric(survivors[pair], "hitless_side_vacant") == 1)
            eventually(lambda: any(f" {pair}/" in line and " no_spare: " in line for line in open(self.folder / "log")))
        assert [self.metric(f"{own}:7415", "hitless_spare_idle") for own in self.spares.values()] == [0] * len(
            self.spares
        )
        unprotected = {each["pair"] for each in self.ask() if each["health"] != "protected"}
        assert unprotected == survivors.keys() - took_s.keys()
        return took_s

    def close(self):
        for host in reversed(self.hosts):
            host.close()


def main(seed):
    with tempfile.TemporaryDirectory(prefix="hitless-") as folder:
        fleet, dice = SparedFleet(Path(folder), pairs=30, spares=3), random.Random(seed)
        try:
            fleet.start()
            places = [(pair, dice.choice("ab")) for pair in dice.sample(fleet.pairs, 5)]
            print(f"Dying: {places}")
            print(f"Seconds until protected again: {fleet.lose_for_good(places, within_s=10)}")
            print(f"The spares hold {fleet.spare_states()}, none was claimed twice, and two pairs raised the alert.")
        finally:
            fleet.close()


if __name__ == "__main__":
    main(seed=sys.argv[1:] and sys.argv[1] or None)
