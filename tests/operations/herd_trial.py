#!/usr/bin/python3
"""Measures how a fleet of real gateways finds back to etcd, which has TLS, passwords and the guide's timers.

    sudo unshare --net tests/operations/herd_trial.py build/bin 50

The three members share the last core that this script may use, for which the guide allows 50 pairs. First passwords are
turned on, so that every gateway must log in. Then one member and every machine `a` are killed, and started again.
It exits with 1 unless every pair is protected within a minute of each.
"""

import contextlib
import json
import os
import re
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

LIMIT_S = 60
CORES = sorted(os.sched_getaffinity(0))
MEMBERS = [f"127.9.0.{number}" for number in (1, 2, 3)]
URLS = ",".join(f"https://{address}:2379" for address in MEMBERS)


def run(*command):
    subprocess.run(list(map(str, command)), check=True, capture_output=True, timeout=20)


class Fleet:
    def __init__(self, programs, pairs, folder):
        self.hitless, self.pairs, self.folder = programs / "hitless", pairs, folder
        self.certificate, self.key = folder / "etcd.pem", folder / "etcd.key"
        self.running = {}
        names = ",".join(f"IP:{address}" for address in ("127.0.0.1", *MEMBERS))
        request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /O=trial".split()
        run(*request, "-addext", f"subjectAltName={names}", "-keyout", self.key, "-out", self.certificate)

    def spawn(self, name, *command):
        with (self.folder / f"{name}.log").open("a") as log:
            self.running[name] = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)

    def kill(self, names):
        processes = [self.running.pop(name) for name in names]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def start_member(self, index):
        client, peer = f"https://{MEMBERS[index]}:2379", f"https://{MEMBERS[index]}:2380"
        cluster = ",".join(f"{address}=https://{address}:2380" for address in MEMBERS)
        command = ["taskset", "-c", CORES[-1], "etcd", "--name", MEMBERS[index], "--initial-cluster", cluster]
        command += ["--data-dir", self.folder / MEMBERS[index], "--logger", "zap"]
        command += ["--listen-client-urls", client, "--advertise-client-urls", client]
        command += ["--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer]
        command += "--heartbeat-interval 10 --election-timeout 150 --pre-vote".split()
        for side in "--", "--peer-":
            command += [f"{side}cert-file", self.certificate, f"{side}key-file", self.key]
        self.spawn(f"etcd{index}", *command, "--peer-trusted-ca-file", self.certificate)

    def etcdctl(self, *words):
        run("etcdctl", "--endpoints", URLS, "--cacert", self.certificate, "--command-timeout", "20s", *words)

    def add_pair(self, number):
        addresses = []
        for network, name in enumerate(("--service", "--link", "--management"), 1):
            addresses += [name, f"127.{network}.{number}.1,127.{network}.{number}.2"]
        out, etcd = self.folder / f"p{number}", ["--etcd", URLS, "--etcd-ca-file", self.certificate]
        run(self.hitless, "init", f"p{number}", "-o", out, *addresses, "--transport", "udp", *etcd)
        for node in "ab":
            file = out / node / "hitless.toml"
            own = f'state_dir = "{out}/state-{node}"\nrun_dir = "{out}/run-{node}"\n'
            own += "io_threads = 1\nrealtime_priority = 0\n"
            slow = "\n[failover]\nheartbeat_interval_ms = 100\nsuspect_after_ms = 400\n"
            file.write_text(own + file.read_text().replace(f"hitless-p{number}", "root") + slow)
            (out / node / "etcd.password").write_text("example\n")
            self.start_gateway(number, node)

    def start_gateway(self, number, node):
        self.spawn(f"{number}{node}", self.hitless, "run", "--config", self.folder / f"p{number}/{node}/hitless.toml")

    def is_protected(self, number):
        with contextlib.suppress(OSError, ValueError, IndexError), socket.socket(socket.AF_UNIX) as admin:
            admin.settimeout(2)
            admin.connect(str(self.folder / f"p{number}/run-b/admin.sock"))
            admin.sendall(b"GET /health HTTP/1.0\r\n\r\n")
            return json.loads(admin.makefile("rb").read().split(b"\r\n\r\n", 1)[1])["protected"]
        return False

    def etcd_seconds(self):
        members = [process for name, process in self.running.items() if name.startswith("etcd")]
        return sum(sum(map(int, Path(f"/proc/{each.pid}/stat").read_text().split()[13:15])) for each in members) / 100

    def etcd_counts(self):
        """What the last member has counted since it started."""
        context = ssl.create_default_context(cafile=self.certificate)
        with urllib.request.urlopen(f"https://{MEMBERS[-1]}:2379/metrics", context=context) as reply:
            text = reply.read().decode()
        started = dict(re.findall(r'grpc_server_started_total.grpc_method="(Authenticate|Txn|Range)".* (\S+)', text))
        opened = Path("/proc/net/snmp").read_text().split("\nTcp: ")[2].split()[5]
        return {
            **started,
            "connections to anybody": opened,
            "leaders": re.findall(r"\netcd_server_leader_changes_seen_total (\S+)", text)[0],
        }

    def recovers(self, event):
        began = time.monotonic()
        while time.monotonic() < began + LIMIT_S:
            before = self.etcd_seconds(), time.monotonic()
            time.sleep(5)
            protected = sum(map(self.is_protected, range(self.pairs)))
            cores = (self.etcd_seconds() - before[0]) / (time.monotonic() - before[1])
            print(f"{time.monotonic() - began:3.0f} s after {event}: {protected} protected; etcd has {cores:.1f} cores")
            if protected == self.pairs:
                break
        print("  one member's counts:", self.etcd_counts(), flush=True)
        return protected == self.pairs


def play(fleet):
    for index in range(3):
        fleet.start_member(index)
    fleet.etcdctl("user", "add", "root:example")
    fleet.etcdctl("user", "grant-role", "root", "root")
    for number in range(fleet.pairs):
        fleet.add_pair(number)
    if not fleet.recovers("the start"):
        return False
    fleet.etcdctl("auth", "enable")
    if not fleet.recovers("the passwords"):
        return False
    fleet.kill(["etcd0", *(f"{number}a" for number in range(fleet.pairs))])
    time.sleep(10)
    fleet.start_member(0)
    for number in range(fleet.pairs):
        fleet.start_gateway(number, "a")
    return fleet.recovers("the site's return")


def main():
    run("ip", "link", "set", "lo", "up")
    os.sched_setaffinity(0, CORES[:-1])
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        fleet = Fleet(Path(sys.argv[1]).resolve(), int(sys.argv[2]), Path(folder))
        try:
            return play(fleet)
        finally:
            fleet.kill(list(fleet.running))


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
