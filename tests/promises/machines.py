#!/usr/bin/python3
"""Checks one pair on separate machines, with real disks, through power cuts that you strike yourself.

Each machine runs its own role, and none commands another. See machines.md.
"""
import argparse
import ast
import dataclasses
import http.client
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from pathlib import Path

import run
from rig import Site, now
from scenarios.common import SMALL, Scenario
from scenarios.load import RATED

SHARED_ADDRESS_PORTS = 3000  # as in common.h
MOST_PEERS = 60
ADMIN_PORT, ARBITER_PORT = 7412, 7413
# `tuned` peers give up while both machines are away, and `quick` ones wait for the WALs.
SCENARIO = Scenario([], **RATED | dict(peers=12, profiles=("tuned", "quick"), receive_buffer=SMALL))
READS_S = 1  # between two spells of `--backlog-s`
SILENT_AFTER_S = 0.3
DIES_WITH_US = ["setpriv", "--pdeathsig=KILL"]


def plan(args: argparse.Namespace) -> int:
    def both(index: int, suffix: str = "") -> str:
        return f"{args.a[index]}{suffix},{args.b[index]}{suffix}"

    args.site.mkdir(parents=True, exist_ok=True)
    subprocess.run(
        [args.product / "build/bin/hitless", "init", "site", "--out", args.site / "config", "--transport", "udp"]
        + ["--service", both(0, "/32"), "--management", both(0), "--link", both(1), "--application", "check"]
        + ["--arbiter", f"{args.clients}:{ARBITER_PORT}"],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    programs = [args.site / "bin" / name for name in ("peer", "app", "capture", "check", "disk")]
    make = ["make", "-s", "-j4", "-C", run.HERE, f"PRODUCT={args.product}", f"BIN={args.site}/bin"]
    return subprocess.run(make + programs).returncode


def gateway(args: argparse.Namespace) -> int:
    """Each start has an empty `run_dir`, as after a boot, so that only the disk remembers anything."""
    planned = args.site / "config" / args.node
    with tempfile.TemporaryDirectory(prefix="hitless-", dir="/dev/shm") as folder:
        for key in planned.glob("*.key"):
            Path(folder, key.name).symlink_to(key)
        text = (planned / "hitless.toml").read_text()
        monitor = tomllib.loads(text)["arbiter"]["endpoints"][0].split(":")[0]
        text = f'state_dir = "{args.disk}"\nrun_dir = "{folder}/run"\nmonitors = ["{monitor}"]\n{text}'
        for peer in range(1, MOST_PEERS + 1):
            text += f'[[listener]]\nport = {SHARED_ADDRESS_PORTS + peer}\ntransport = "udp"\napplication = "check"\n'
        config = Path(folder, "hitless.toml")
        config.write_text(text + "[wal]\nalways = false\n" * (args.wal == "none"))
        environment = dict(os.environ)
        if args.wal in ("buffered", "unsynced"):
            environment |= dict(LD_PRELOAD=f"{args.site}/bin/disk", DISK_MS="0", DISK_MB_PER_S="inf")
        if args.wal == "unsynced":
            environment |= dict(DISK_LIES="1")
        command = [*DIES_WITH_US, args.product / "build/bin/hitless", "run", "--config", config]
        status = subprocess.call(command, env=environment)
    print(f"FAIL: the gateway ended with {status}, and not by a power cut", file=sys.stderr)
    return 1


@dataclasses.dataclass
class Sighting:
    """The last answer so far of one gateway process."""

    node: str
    asked_at: float
    role: str
    epoch: int


class ClientsMachine(Site):
    """The rig's arbiter, application, peers and capture, on this machine's own network."""

    def __init__(self, scenario: Scenario, args: argparse.Namespace) -> None:
        super().__init__(scenario, dict(new=args.product), args.site / "bin", str(args.out), args.seed)
        self.config = args.site / "config"
        settings = tomllib.loads((self.config / "a/hitless.toml").read_text())
        self.gateways = {node: table["management"] for node, table in settings["nodes"].items()}
        self.arbiter = settings["arbiter"]["endpoints"][0]
        self.processes: dict[tuple[str, int], Sighting] = {}
        self.asked_at = dict.fromkeys(self.gateways, 0.0)
        self.protected_at: list[float] = []

    def entering(self, name: str, host: str | None) -> list[str]:
        return ["setsid", *DIES_WITH_US]  # Ctrl-C must end only the load.

    def tool(self, name: str, host: str | None, program: str, **options: object) -> None:
        here = dict(shared_address=self.arbiter.split(":")[0], key=self.config / "application/check.key")
        super().tool(name, host, program, **options | self.gateways | here)

    def start(self, name: str) -> None:
        if name != "arbiter":
            return super().start(name)
        folders = ["--data", self.state(name), "--key-dir", self.config / name]
        os.makedirs(self.state(name), exist_ok=True)
        self.spawn(name, None, self.hitless(name), name, "--listen", self.arbiter, *folders)

    def admin(self, node: str) -> http.client.HTTPConnection:
        return http.client.HTTPConnection(self.gateways[node], ADMIN_PORT, timeout=SILENT_AFTER_S)

    def note_status(self, node: str, status: dict, asked_at: float) -> None:
        super().note_status(node, status, asked_at)
        if status:
            self.processes[node, status["started_ms"]] = Sighting(node, asked_at, status["role"], status["epoch"])
        self.asked_at[node] = asked_at
        as_of = min(self.asked_at.values())  # A silent machine's last status stands until its next poll has timed out.
        if self.protected():
            self.protected_at.append(as_of)


def faults_of(sightings: list[Sighting], protected_at: list[float]) -> list[dict]:
    """A process with a successor has lost power. Cuts are one fault unless the pair was protected between them."""
    ordered = sorted(sightings, key=lambda each: each.asked_at)
    survivors = {each.node: each for each in ordered}
    faults: list[dict] = []
    for cut in (each for each in ordered if each is not survivors[each.node]):
        if not faults or faults[-1]["end"] <= cut.asked_at:
            end = next((at for at in protected_at if at > cut.asked_at), float("inf"))
            whole_after = round(end - cut.asked_at, 2) if end in protected_at else None
            faults.append(dict(start=cut.asked_at, end=end, whole_after=whole_after, epoch=cut.epoch, cuts=[]))
        fault = faults[-1]
        fault["cuts"].append([cut.node, cut.role, round(cut.asked_at - fault["start"], 2)])
        fault["double"] = len({node for node, _, _ in fault["cuts"]}) > 1
        how = "at once" if cut.asked_at - fault["start"] < SILENT_AFTER_S else "in turn"
        fault["name"] = f"power both, {how}" if fault["double"] else f"power {fault['cuts'][0][1]}"
    for fault, later_epoch in zip(faults, [each["epoch"] for each in faults[1:]] + [ordered[-1].epoch]):
        fault["epochs"] = later_epoch - fault["epoch"]
    return faults


def offer_load(site: ClientsMachine, seconds: float, backlog_s: float) -> None:
    """A message that the application has read needs no disk, so the application reads only now and then."""
    stopped, began = threading.Event(), now()
    for number in signal.SIGINT, signal.SIGTERM:
        signal.signal(number, lambda *_: stopped.set())
    site.knob("load", 1)
    print(f"The load is on. Ctrl-C or `kill {os.getpid()}` ends it early.", flush=True)
    while now() < began + seconds and not stopped.is_set():
        site.knob("app_deaf", int((now() - began) % (READS_S + backlog_s) > READS_S))
        site.reap()
        time.sleep(0.02)
    site.knob("app_deaf", 0)


def clients(args: argparse.Namespace) -> int:
    changes = {name: ast.literal_eval(value) for name, value in (each.split("=", 1) for each in args.set)}
    scenario = dataclasses.replace(SCENARIO, **changes)
    args.out.mkdir(parents=True)  # never over an earlier result
    site = ClientsMachine(scenario, args)
    for node in site.gateways:
        (args.out / f"{node}.log").touch()  # The rig looks for them, but they stay on their machines.
    site.tool("wire", None, "capture", interface=args.interface)
    site.start_all(["arbiter", "app"])
    calm = dict(name="(no cut yet)", start=now(), double=False)
    offer_load(site, args.seconds, args.backlog_s)
    ended = now()
    if not site.wait(lambda: site.whole() and site.protected_at[-1] > ended, scenario.whole_within):
        calm["whole_after"] = None
    run.finish(site, scenario)
    faults = faults_of(list(site.processes.values()), site.protected_at)
    exempt = dict(exempt=["in", None]) if args.backlog_s else {}
    (args.out / "faults.jsonl").write_text("".join(json.dumps(each | exempt) + "\n" for each in [calm, *faults]))
    with open(args.out / "check.txt", "w") as findings:
        subprocess.run([args.site / "bin/check", args.out, "mode=plain", "waits=1"], stdout=findings, check=True)
    held = run.judge("machines", scenario, str(args.out))
    cut = [node for fault in faults for node, _, _ in fault["cuts"]]
    alone = sum(len(fault["cuts"]) for fault in faults if not fault["double"])
    print(f"Power cuts seen: {cut.count('a')} of a, and {cut.count('b')} of b. Judged as single failures: {alone}.")
    return int(not held)


def main() -> int:
    def path(text: str) -> Path:
        return Path(text).absolute()

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("product", type=path, help="a checkout, with build/bin and build/lib")
    parser.add_argument("site", type=path, help="the folder that `plan` fills, and that you copy to each machine")
    roles = parser.add_subparsers(required=True)

    role = roles.add_parser("plan", help="write the keys and the configuration, and compile the rig")
    role.set_defaults(play=plan)
    for node in "ab":
        role.add_argument(f"--{node}", nargs=2, required=True, metavar=("ADDRESS", "LINK_ADDRESS"))
    role.add_argument("--clients", required=True, metavar="ADDRESS", help="the third machine")

    role = roles.add_parser("gateway", help="run one gateway; give the same command after each power cut")
    role.set_defaults(play=gateway)
    role.add_argument("node", choices=["a", "b"])
    role.add_argument("--disk", type=path, required=True, help="a folder on the disk under test, new for each run")
    role.add_argument("--wal", choices=["default", "buffered", "unsynced", "none"], default="default")

    role = roles.add_parser("clients", help="run the arbiter, the peers and the application, and judge their records")
    role.set_defaults(play=clients)
    role.add_argument("--interface", required=True, help="towards the gateways")
    role.add_argument("--out", type=path, required=True, help="a new folder for the records")
    role.add_argument("--seconds", type=float, default=300, help="of load")
    role.add_argument("--backlog-s", type=float, default=4, help="how long the application stops reading; 0 is never")
    role.add_argument("--seed", type=int, default=1)
    role.add_argument("--set", action="append", default=[], metavar="FIELD=VALUE", help="as for run.py")

    args = parser.parse_args()
    return args.play(args)


if __name__ == "__main__":
    sys.exit(main())
