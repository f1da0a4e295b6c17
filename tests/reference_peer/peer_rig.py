"""Two reference peers, each in its own network namespace, joined by a veth pair."""

import json
import os
import select
import subprocess
import time
from enum import IntEnum
from pathlib import Path

import numpy

ROOT = Path(__file__).resolve().parents[2]
PEER = str(Path(os.environ["HITLESS_BIN"]) / "hitless-peer")
TIMEOUT_S = 30

ENTRY = [
    ("due_ns", "<i8"),
    ("id", "<u8"),
    ("association", "<u4"),
    ("size", "<u4"),
    ("protocol", "<u4"),
    ("stream", "<u2"),
    ("kind", "u1"),
    ("flags", "u1"),
]
RECORD = [("time_ns", "<i8")] + ENTRY
UNORDERED, DORMANT, WAITED, CORRUPT, MISROUTED, TRANSMITTED = 1, 2, 4, 8, 16, 32
Kind = IntEnum(
    "Kind",
    dict(
        SEND=1,
        OPEN=2,
        CLOSE=3,
        ABORT=4,
        QUIT=8,
        SENT=16,
        NOT_OFFERED=17,
        DROPPED=18,
        SEND_FAILED=19,
        RECEIVED=20,
        DIALED=32,
        UP=33,
        CLOSED=35,
        LOST=36,
        DIAL_FAILED=37,
        PATH_CHANGED=39,
    ),
)


def messages(count, seconds, associations, sizes=(250,), flags=(0,)):
    """A schedule of sends at random times. The ids start just below 2**32, where the stack's context wraps."""
    random = numpy.random.default_rng(count)
    entries = numpy.zeros(count, ENTRY)
    entries["due_ns"] = numpy.sort(random.uniform(0, seconds * 1e9, count))
    entries["id"] = 2**32 - count // 2 + numpy.arange(count)
    entries["association"] = random.integers(associations, size=count)
    entries["size"] = numpy.resize(sizes, count)
    entries["protocol"] = random.integers(2**32, size=count)
    entries["stream"] = random.integers(16, size=count)
    entries["kind"] = Kind.SEND
    entries["flags"] = random.choice(flags, count)
    return entries


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.02)


class Side:
    """One namespace, and the peer in it."""

    def __init__(self, folder, stack, addresses):
        folder.mkdir()
        self.folder, self.stack, self.addresses = folder, stack, addresses
        self.process = None
        self.plays = 0
        self.holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        self.holder.stdout.readline()
        self.enter = ["nsenter", f"--net=/proc/{self.holder.pid}/ns/net"]

    def shell(self, script):
        subprocess.run([*self.enter, "sh", "-ec", script], check=True, stdout=subprocess.DEVNULL)

    def launch(self, table, options):
        (self.folder / "table").write_text("".join(line + "\n" for line in table))
        command = [
            PEER,
            "--stack",
            self.stack,
            "--address",
            ",".join(self.addresses),
            "--associations",
            self.folder / "table",
            "--record",
            self.folder / "record",
            *options,
        ]
        prefixed = [address + ("/64" if ":" in address else "/24") for address in self.addresses]
        if self.stack == "linux":
            guest = ["taskset", "-c", str(max(os.sched_getaffinity(0))), ROOT / "tools/guest.sh"]
            command = [*guest, "wire", ",".join(prefixed), *command, "--flush-ms", "20"]
        else:
            self.shell(";".join(f"ip address replace {one} dev wire {'nodad' * (':' in one)}" for one in prefixed))
        self.process = subprocess.Popen(
            [*self.enter, *command],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env={**os.environ, "GUEST_WRITABLE": str(self.folder)},
        )

    def await_ready(self):
        assert self.read_line() == "ready\n"
        for _ in range(20 if self.stack == "linux" else 0):
            self.tell(f"clock {time.time_ns()}")
            time.sleep(0.003)

    def read_line(self):
        assert select.select([self.process.stdout], [], [], TIMEOUT_S)[0], "the peer does not answer"
        return self.process.stdout.readline()

    def tell(self, *commands):
        print(*commands, sep="\n", file=self.process.stdin, flush=True)

    def status(self):
        self.tell("status")
        line = self.read_line()
        assert line.startswith("{"), line
        return json.loads(line)

    def await_status(self, **wanted):
        wait_until(lambda: wanted.items() <= self.status().items())

    def play(self, schedule):
        self.plays += 1
        path = self.folder / f"schedule-{self.plays}"
        schedule[numpy.argsort(schedule["due_ns"], kind="stable")].tofile(path)
        self.tell(f"play {path}", f"start {time.time_ns() + 20_000_000}")

    def records(self, kind):
        if self.process.poll() is None:
            self.status()
        records = numpy.fromfile(self.folder / "record", RECORD)
        return records[records["kind"] == kind]

    def end(self):
        for process in filter(None, (self.process, self.holder)):
            process.terminate()
            process.wait()


class Rig:
    """A switch with a port for each association, on the stack under test, and a usrsctp server with two addresses."""

    def __init__(self, folder, stack, ipv6=False, switch_addresses=1):
        network = "2001:db8::" if ipv6 else "192.0.2."
        self.switch = Side(folder / "switch", stack, [f"{network}{10 + n}" for n in range(switch_addresses)])
        self.server = Side(folder / "server", "usrsctp", [f"{network}1", f"{network}2"])
        self.sides = self.switch, self.server
        self.switch.shell(f"ip link add wire type veth peer name wire netns {self.server.holder.pid}")
        for side in self.sides:
            side.shell("ip link set wire addrgenmode none; ip link set wire up; ethtool -K wire tx off")

    def launch(self, associations, both="--udp-port 9899", switch="", server="", switch_dials=True):
        roles = ("dial", "listen") if switch_dials else ("listen", "dial")
        to_server, to_switch = ",".join(self.server.addresses), ",".join(self.switch.addresses)
        self.switch.launch(
            [f"{n} {10000 + n} 2905 {to_server} {roles[0]}" for n in range(associations)], f"{both} {switch}".split()
        )
        self.server.launch(
            [f"{n} 2905 {10000 + n} {to_switch} {roles[1]}" for n in range(associations)],
            f"{both} --sack-delay-ms 0 {server}".split(),
        )
        for side in self.sides:
            side.await_ready()
        for side in self.sides:
            side.tell("open")
        for side in self.sides:
            side.await_status(up=associations)

    def drop_at_server(self, match):
        self.server.shell(
            f"nft 'add table inet cut; add chain inet cut in {{ type filter hook input priority 0; }};"
            f"flush chain inet cut in; add rule inet cut in {match} drop'"
        )
