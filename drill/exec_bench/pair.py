"""A protected pair with a twin on each machine, and a single gateway for the peers. Each has a network namespace."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

Outcome = TypeVar("Outcome")
HOSTS = ("a", "b")
NUMBERS = {"a": 1, "b": 2, "far": 10}
NETWORKS = {"peers": None, "link": "198.51.100", "mgmt": "203.0.113"}
ARBITER = "203.0.113.9:7413"
PAIR = f"""
pair = "p"
key_file = "keys/p.key"
nodes.a = {{ service = "192.0.2.1/24", interface = "peers0", link = "198.51.100.1", management = "203.0.113.1" }}
nodes.b = {{ service = "192.0.2.2/24", interface = "peers0", link = "198.51.100.2", management = "203.0.113.2" }}
arbiter.endpoints = ["{ARBITER}"]
steering.adoption = true
link.fallback = true
application = [{{ name = "app", key_file = "app.key" }}]
permit = [{{ application = "app", transport = "ip" }}]
"""
FAR = """
pair = "far"
node = "a"
key_file = "keys/p.key"
state_dir = "far-state"
run_dir = "far"
wal.always = false
io_threads = 1
nodes.a = { service = "192.0.2.10/24", interface = "peers0", management = "127.0.0.1" }
application = [{ name = "load" }]
permit = [{ application = "load", transport = "ip" }]
group.default.streams = 16
"""


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True, env=os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin"})


def until(condition: Callable[[], Outcome | None], what: str) -> Outcome:
    deadline = time.monotonic() + 60
    while not (outcome := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited in vain for {what}")
        time.sleep(0.01)
    return outcome


def child_of(process: int) -> int:
    return int(until(Path(f"/proc/{process}/task/{process}/children").read_text, "a program").split()[0])


class Pair:
    def __init__(self, hitless: Path, sidecar: Sequence[object], disk: Path) -> None:
        self.hitless, self.sidecar, self.folder, self.disk = hitless, sidecar, Path("/run/bench"), disk
        self.program: Sequence[object] = []
        self.gateways: dict[str, subprocess.Popen[bytes]] = {}
        self.twins: dict[str, subprocess.Popen[bytes]] = {}
        self.said_before: dict[str, int] = {}
        self.lay_networks()
        self.configure()
        arbiter = ["arbiter", "--listen", ARBITER, "--key-dir", self.folder / "keys", "--data", self.folder / "arbiter"]
        self.start(None, "arbiter", [hitless, *arbiter])
        for host in NUMBERS:
            self.start_gateway(host)
        until(self.is_protected, "protection")

    @staticmethod
    def lay_networks() -> None:
        shell("mount -t tmpfs run /run; ip link set lo up")
        for network in NETWORKS:
            shell(f"ip link add {network}br up type bridge")
        shell("ip address add 203.0.113.9/24 dev mgmtbr")
        for host, number in NUMBERS.items():
            shell(f"ip netns add {host}; ip -n {host} link set lo up")
            for network, prefix in NETWORKS.items():
                shell(f"ip link add {host}-{network} up master {network}br type veth peer name {network}0 netns {host}")
                shell(f"ip -n {host} link set {network}0 up")
                if prefix:
                    shell(f"ip -n {host} address add {prefix}.{number}/24 dev {network}0")

    def configure(self) -> None:
        (self.folder / "keys").mkdir(parents=True)
        for name, heading in ("keys/p.key", ""), ("app.key", "pair p\n"):
            (self.folder / name).touch(0o600)
            (self.folder / name).write_text(heading + os.urandom(32).hex())
        for host in HOSTS:
            own = f'node = "{host}"\nstate_dir = "{self.disk}/{host}"\nrun_dir = "{host}"'
            (self.folder / f"{host}.toml").write_text(own + PAIR)
        (self.folder / "far.toml").write_text(FAR)

    def start(
        self, host: str | None, log: str, command: Sequence[object], piped: bool = False
    ) -> subprocess.Popen[bytes]:
        words = [str(word) for word in [*(["nsenter", f"--net=/run/netns/{host}"] if host else []), *command]]
        environment = os.environ | {"HITLESS_ASIDE": str(self.disk / "aside.sqlite")}
        with open(self.folder / f"{log}.log", "ab") as output:
            stdin, stdout = (subprocess.PIPE, subprocess.PIPE) if piped else (subprocess.DEVNULL, output.fileno())
            return subprocess.Popen(words, stdin=stdin, stdout=stdout, stderr=output, bufsize=0, env=environment)

    def start_gateway(self, host: str) -> None:
        self.gateways[host] = self.start(host, host, [self.hitless, "run", self.folder / f"{host}.toml"])

    def start_twin(self, host: str) -> None:
        log = self.folder / f"exec-{host}.log"
        self.said_before[host] = log.stat().st_size if log.exists() else 0
        endpoints = f"{self.folder}/{host}/application.sock,203.0.113.{3 - NUMBERS[host]}"
        options = ["-a", "app", "--pair", "p", "--key-file", self.folder / "app.key", "-g", endpoints]
        self.twins[host] = self.start(host, log.stem, [*self.sidecar, *options, "--", *self.program])

    def said(self, host: str) -> str:
        """By its present twin."""
        with open(self.folder / f"exec-{host}.log", errors="replace") as log:
            log.seek(self.said_before[host])
            return log.read()

    def owner(self) -> str:
        def find() -> str | None:
            living = (host for host, twin in self.twins.items() if twin.poll() is None)
            return next((host for host in living if "is the owner" in self.said(host)), None)

        return until(find, "an owner")

    def is_protected(self) -> bool:
        command = ["nsenter", "--net=/run/netns/a", str(self.hitless), "status", "--config", f"{self.folder}/a.toml"]
        status = json.loads(subprocess.run([*command, "--json"], capture_output=True).stdout)
        return bool(status.get("redundant", status.get("protected")))  # Version 2.0.1 has only the second.

    def export(self, *options: str) -> Iterator[bytes]:
        command = [str(self.hitless), "mailbox", "export", "-a", "app", "--config", str(self.folder / "a.toml")]
        with subprocess.Popen([*command, *options], stdout=subprocess.PIPE) as exporter:
            assert exporter.stdout
            exporter.stdout.readline()  # the window
            yield from (bytes.fromhex(json.loads(line)["payload"]) for line in exporter.stdout)
        if exporter.returncode != 0:
            raise subprocess.CalledProcessError(exporter.returncode, command)

    def count_listed(self) -> int:
        return sum(log.read_bytes().count(b"Set aside (") for log in self.folder.glob("exec-*.log"))

    def cut_power(self, host: str) -> None:
        sidecar = self.twins[host].pid
        processes = [sidecar, child_of(sidecar), self.gateways[host].pid]
        for process in processes:
            os.kill(process, signal.SIGSTOP)
        shell("; ".join(f"ip link set {host}-{network} down" for network in NETWORKS))
        for process in reversed(processes):
            os.kill(process, signal.SIGKILL)
        self.gateways[host].wait()

    def restore_power(self, host: str) -> None:
        shell(f"ip -n {host} address flush dev peers0")
        shell("; ".join(f"ip link set {host}-{network} up" for network in NETWORKS))
        self.start_gateway(host)
        until(self.is_protected, "protection")

    def stop(self) -> None:
        for process in *self.twins.values(), *self.gateways.values():
            process.kill()
            process.wait()
