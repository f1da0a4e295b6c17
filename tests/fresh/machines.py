"""The machines of docs/start/deployment.md: containers that boot one tree with systemd, on networks of their own."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

# On each network. A gateway adds its address on the peers' network itself.
_ADDRESSES = {
    "a": {"peers0": None, "link0": "198.51.100.1", "mgmt0": "203.0.113.1"},
    "b": {"peers0": None, "link0": "198.51.100.2", "mgmt0": "203.0.113.2"},
    "c": {"peers0": "192.0.2.9", "mgmt0": "203.0.113.9"},
    "d": {"mgmt0": "203.0.113.10"},
    "e": {"mgmt0": "203.0.113.11"},
}
_SWITCH = "fresh-switch"
_GUEST = Path(__file__).resolve().parents[2] / "tools/guest.sh"
_ENVIRONMENT = ["HOME=/root", "PATH=/usr/sbin:/usr/bin", "DEBIAN_FRONTEND=noninteractive"]


def _run(line):
    subprocess.run(line.split(), check=True)


class Machine:
    def __init__(self, name, tree, running):
        self.name = name
        self._network = _new_network(f"fresh-{name}", running)
        for interface, address in _ADDRESSES[name].items():
            self._connect(interface, address)
        self._container = self._boot(self._copy(tree, running), running)

    def run(self, script, timeout_s=120):
        """Runs `script` as root would in a shell, and returns what it printed."""
        command = ["nsenter", "--all", "--target", self._first_process(), "env", "--chdir=/root", "-i", *_ENVIRONMENT]
        command += ["timeout", str(timeout_s), "bash", "-ec", script]
        result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
        if result.returncode:
            raise RuntimeError(f"On {self.name}, status {result.returncode}:\n{script}\n{result.stdout}{result.stderr}")
        return result.stdout

    def cut_power(self) -> None:
        for interface in _ADDRESSES[self.name]:
            _run(f"ip -n {_SWITCH} link set {self.name}-{interface} nomaster")
        os.kill(int(self._first_process()), signal.SIGKILL)

    def _connect(self, interface, address):
        port = f"{self.name}-{interface}"
        _run(f"ip -n {_SWITCH} link add {port} up master {interface} type veth peer {interface} netns {self._network}")
        _run(f"ip -n {self._network} link set {interface} up")
        if address:
            _run(f"ip -n {self._network} address add {address}/24 dev {interface}")

    def _copy(self, tree, running):
        root = tree.with_name(f"{tree.name}-{self.name}")
        running.callback(_run, f"rm -rf {root}")
        _run(f"cp -a {tree} {root}")
        (root / "etc/hostname").write_text(self.name)
        (root / "etc/machine-id").write_text("")
        hosts = [f"{addresses['mgmt0']} {name}\n" for name, addresses in _ADDRESSES.items()]
        (root / "etc/hosts").write_text("".join(["127.0.0.1 localhost\n", *hosts]))
        return root

    def _boot(self, root, running):
        # The container keeps every capability, so that only the unit's own limits are tested.
        command = ["systemd-nspawn", "--quiet", "--boot", "--register=no", "--keep-unit", "--console=pipe"]
        command += ["--capability=all", "--system-call-filter=bpf", f"--directory={root}"]
        command += [f"--network-namespace-path=/run/netns/{self._network}"]
        groups = _new_control_groups(self._network, running)
        join = lambda: [(group / "cgroup.procs").write_text("0") for group in groups]
        container = running.enter_context(subprocess.Popen(command, stdin=subprocess.DEVNULL, preexec_fn=join))
        running.callback(container.terminate)
        return container

    def _first_process(self):
        while self._container.poll() is None:
            for child in Path(f"/proc/{self._container.pid}/task/{self._container.pid}/children").read_text().split():
                if Path(f"/proc/{child}/root/run/systemd/private").exists() and _is_contained(child):
                    return child
            time.sleep(0.1)
        raise RuntimeError(f"{self.name} did not boot")


def _is_contained(process):
    return Path(f"/proc/{process}/comm").read_text() == "systemd\n"


def _new_network(name, running):
    _run(f"ip netns add {name}")
    running.callback(_run, f"ip netns delete {name}")
    return name


def _new_control_groups(name, running):
    """Each systemd needs a branch of its own, in each of the hierarchies in which it tracks processes."""
    top = Path("/sys/fs/cgroup")
    hierarchies = [each for each in (top, top / "systemd", top / "unified") if (each / "cgroup.procs").exists()]
    for hierarchy in hierarchies:
        (hierarchy / name).mkdir()
        running.callback(_run, f"find {hierarchy / name} -depth -type d -delete")
    return [hierarchy / name for hierarchy in hierarchies]


@contextlib.contextmanager
def booted(tree):
    with contextlib.ExitStack() as running:
        _new_network(_SWITCH, running)
        for bridge in _ADDRESSES["a"]:
            _run(f"ip -n {_SWITCH} link add {bridge} up type bridge")
        machines = {name: Machine(name, tree, running) for name in _ADDRESSES}
        for machine in machines.values():
            machine.run("systemctl start multi-user.target")
        yield machines


@contextlib.contextmanager
def guests(addresses: list[str], command: list[str]) -> Iterator[None]:
    """Runs `command` at each address of a booted site's peers' network, on a kernel that has SCTP."""
    with contextlib.ExitStack() as running:
        for number, address in enumerate(addresses):
            _run(f"ip -n {_SWITCH} link add port{number} up master peers0 type veth peer guest{number}")
            _run(f"ip -n {_SWITCH} link set guest{number} up arp off")
            _run(f"ip netns exec {_SWITCH} ethtool --offload port{number} tx off")
            line = ["ip", "netns", "exec", _SWITCH, str(_GUEST), f"guest{number}", f"{address}/24", *command]
            running.callback(running.enter_context(subprocess.Popen(line, stdin=subprocess.PIPE)).terminate)
        yield
