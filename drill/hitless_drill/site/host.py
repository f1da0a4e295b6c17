"""A host: a network namespace with its ports, its programs and perhaps a disk."""

import asyncio
import contextlib
import fcntl
import os
import resource
import signal
import subprocess
from dataclasses import dataclass, field
from pathlib import Path

from . import linux
from .cores import running_on

_SELECT_LIMIT = 1024


@dataclass(frozen=True)
class Port:
    """A cable from the host's interface to the switch."""

    host: str
    network: str  # peers, other (the second signaling network), link or mgmt
    addresses: tuple = ()  # With prefix lengths. These come back at every boot; what a program adds does not.
    number: int = 0
    routes: tuple = ()  # As `ip route add` takes them.

    @property
    def interface(self):
        return f"{self.network}{self.number}"

    @property
    def switch_side(self):
        return f"{self.host[:9]}-{self.network}"


@dataclass(eq=False)
class Host:
    name: str
    ports: list
    disk: object = None
    programs: list = field(default_factory=list)
    namespace: int = field(default_factory=lambda: _new_namespace())
    cores: list | None = None  # Those that its programs are kept on.
    bird: object = None  # Its routing daemon, on a routed site.
    after_boot: object = lambda: None
    behind: "Host | None" = None  # Where its peer runs, if it is a NAT router.
    frozen: bool = False
    note: Path | None = None  # What its gateway keeps in memory for the next process.
    _switching: asyncio.Lock = field(default_factory=asyncio.Lock)

    def port(self, network):
        return next((port for port in self.ports if port.network == network), None)

    @property
    def signaling_ports(self):
        return [port for port in self.ports if port.network in ("peers", "other")]

    @property
    def namespace_path(self):
        return f"/proc/{os.getpid()}/fd/{self.namespace}"

    def entered(self):
        return _entered(self.namespace)

    def configure(self, ports):
        """What the host's own start-up does."""
        lines = ["link set lo up"]
        for port in ports:
            lines += [f"address add {address} dev {port.interface}" for address in port.addresses]
            lines.append(f"link set {port.interface} up")
            lines += [f"route add {route}" for route in port.routes]
        with self.entered():
            linux.ip(*lines)

    def start(self, program):
        with self.entered(), running_on(self.cores):
            program.start()

    def run(self, *command):
        """Runs a command as an operator would, and returns its exit status and all that it printed.

        A command may be a fault, which the next must not overtake on a busy machine. So it has the drill's priority,
        and a session of its own, since Linux shares the processors among sessions first.
        """
        pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        with self.entered(), subprocess.Popen(command, **pipes, text=True, start_new_session=True) as process:
            with contextlib.suppress(PermissionError):
                os.setpriority(os.PRIO_PROCESS, process.pid, os.getpriority(os.PRIO_PROCESS, os.getpid()))
            output = "".join(process.communicate())
        return process.returncode, output.strip()

    def freeze(self, frozen):
        if frozen == self.frozen:
            return
        self.frozen = frozen
        number = signal.SIGSTOP if frozen else signal.SIGCONT
        for program in self.programs:
            program.signal(number)
        self._signal_guests(number)

    async def lose_power(self):
        """The host must have been silenced, and its programs killed."""
        async with self._switching:
            if self.disk:
                await asyncio.to_thread(self.disk.lose_power)

    async def boot(self, wipe):
        """Leaves the host as it is after a boot, with nothing running yet."""
        async with self._switching:
            await asyncio.to_thread(self._renew_namespace)
            if self.note:
                self.note.unlink(missing_ok=True)
            if self.disk:
                await asyncio.to_thread(self.disk.restore_power, wipe)

    def _signal_guests(self, number):
        """A guest's kernel is outside its program's process group. The guest's own processes stop when it does."""
        ours = os.fstat(self.namespace).st_ino
        for folder in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if (folder / "ns/net").stat().st_ino == ours and "TracerPid:\t0\n" in (folder / "status").read_text():
                    os.kill(int(folder.name), number)

    def _renew_namespace(self):
        """Addresses, sockets, rules and filters stay behind. The switch's ends of the cables never notice."""
        old, new = os.dup(self.namespace), _new_namespace()
        os.dup2(new, self.namespace, inheritable=False)  # Under the same number, which --hold has told its user.
        os.close(new)
        with _entered(old):
            linux.ip(*(f"link set {port.interface} netns {self.namespace_path}" for port in self.ports))
        os.close(old)
        self.configure(self.ports)
        self.after_boot()


@contextlib.contextmanager
def _entered(namespace):
    home = _open_own_namespace()
    try:
        linux.enter_network(namespace)
        yield
    finally:
        linux.enter_network(home)
        os.close(home)


def _open_own_namespace():
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def _new_namespace():
    home = _open_own_namespace()
    with _entered(home):
        linux.unshare(linux.CLONE_NEWNET)
        # Duplicate address detection would keep IPv6 addresses unusable for the first second or two.
        linux.sysctl("net/ipv6/conf/default/accept_dad", 0)
        linux.sysctl("net/ipv6/conf/default/router_solicitations", 0)
        namespace = _open_own_namespace()
    os.close(home)
    return _moved_up(namespace)


def _moved_up(descriptor):
    """libnftables waits with select(), so in a fleet the low descriptors must be left for the switches' sockets."""
    if resource.getrlimit(resource.RLIMIT_NOFILE)[0] < 2 * _SELECT_LIMIT:
        return descriptor
    moved = fcntl.fcntl(descriptor, fcntl.F_DUPFD_CLOEXEC, _SELECT_LIMIT)
    os.close(descriptor)
    return moved
