"""Debian's osmo-stp and freeDiameterd under `hitless exec`, with Linux's SCTP as their peers.

    relays.py BIN [FOLDER_TO_KEEP]

One pair serves four of them at once: each program on a third machine, and as twins on the gateways. Numbered messages
cross all four while the primary loses power, while the programs are restarted, and while they are killed.
"""

import asyncio
import collections
import json
import os
import random
import re
import signal
import subprocess
import sys
from pathlib import Path

from hitless_drill.errors import DrillFailed
from hitless_drill.faults.injector import Injector
from hitless_drill.progress import Progress
from hitless_drill.setting import Setting
from hitless_drill.site import sandbox
from hitless_drill.site.program import Program
from hitless_drill.site.topology import Topology
from hitless_drill.subjects import configuration
from hitless_drill.subjects.arbiters import ARBITERS
from hitless_drill.subjects.pair import Pair
from hitless_drill.waiting import require
from hitless_drill.workload import schema
from hitless_drill.workload.workload import Fault, Workload

HERE = Path(__file__).resolve().parent
PROMISED_STALL_S = 3
RELAYS = (("m3ua", 2905, "remote"), ("m3ua", 2906, "twins"), ("diameter", 3868, "remote"), ("diameter", 3869, "twins"))
# Stock timers would only add seconds of waiting: what is tested here lies behind the gateway.
GUEST_SETUP = "cd /proc/sys/net/sctp; echo 200 > rto_min; echo 200 > rto_initial; echo 0 > pf_enable"
# If one of its threads starts late, freeDiameterd waits for a random time of up to 4 s before it connects. Data is held
# meanwhile. That much of a stall is its own, as the sidecar has measured it, and the rest is ours to answer for.
LONGEST_RANDOM_WAIT_S = 4


class Guest(Program):
    talks = True

    def __init__(self, setting, host, script, *arguments, index=0):
        (self.address,) = setting.network.peer(index, 1)
        cable = [host.port("peers").interface, setting.network.with_prefix(self.address)]
        on_one_core = ["taskset", "-c", random.choice(list(os.sched_getaffinity(0)))]  # A guest is fastest so.
        command = ["env", f"GUEST_SETUP={GUEST_SETUP}", *on_one_core, HERE.parents[1] / "tools/guest.sh", *cable]
        command += [sys.executable, "-B", script, self.address, setting.network.service["a"], *arguments]
        name = f"guest{index or ''}"
        super().__init__(name, command, setting.log(name))
        self.events = collections.defaultdict(list)
        host.programs.append(self)

    def on_line(self, line):
        if line.startswith("{"):
            event = json.loads(line)
            self.events[event["event"]].append(event)
        else:
            print(f"guest: {line}")

    async def order(self, word):
        answers = len(self.events[word])
        self.tell(word)
        await require(lambda: len(self.events[word]) > answers, [self], f"The guest did not answer `{word}`")
        return self.events[word][-1]


class UnderExec(Program):
    def __init__(self, setting, pair, host, application, command, cold):
        options = ["--application", application, "--key-file", configuration.key_file(setting, "application")]
        options += ["--gateway", ",".join(map(str, pair.endpoints(host)))] + ["--cold-standby"] * cold
        options += ["--aside", setting.path(f"{application}.sqlite"), "--finished-by", "answer"]
        name = f"{application} on {host.name}"
        super().__init__(
            name, [setting.hitless(), "exec", *options, "--", *command], setting.log(name.replace(" ", "-"))
        )
        self.host = host
        self._said_before = 0
        host.programs.append(self)

    def start(self):
        self._said_before = self.log.stat().st_size if self.log.exists() else 0
        super().start()

    def said(self):
        """In this life."""
        return self.log.read_bytes()[self._said_before :].decode(errors="replace")

    def is_owner(self):
        return self.running and "This program is the owner" in self.said()

    def ask_to_stop(self):
        os.kill(self._process.pid, signal.SIGTERM)

    async def crash(self):
        """The program alone."""
        process, self._process = self._process, None
        os.kill(int(Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text()), signal.SIGKILL)
        await self.exited()


class Relay:
    def __init__(self, setting, pair, peer, protocol, port, placement):
        self.name, self.protocol, self.placement = f"{protocol}:{port}", protocol, placement
        self.application = f"{protocol}-{placement}"
        template = HERE / ("osmo-stp.cfg" if protocol == "m3ua" else "freeDiameter.conf")
        path = setting.path(f"{self.application}.conf")
        ports = {"port": port, "left": port + 1000, "right": port + 2000, "spare": port + 3000}
        places = {"peer": peer, "gateway": setting.network.service["a"], "folder": setting.folder}
        path.write_text(template.read_text().format(**ports, **places))
        command = ["osmo-stp" if protocol == "m3ua" else "freeDiameterd", "-c", path]
        hosts = [pair.topology.application] if placement == "remote" else pair.topology.machines.values()
        cold = protocol == "diameter"  # It gives up a connect that has waited for long.
        self.instances = [UnderExec(setting, pair, host, self.application, command, cold) for host in hosts]
        self.lost_before = {"there": set(), "back": set()}
        self.repeats_before = 0

    def owner(self):
        return next((each for each in self.instances if each.is_owner()), None)

    async def restart(self, kill):
        owner = self.owner()
        await (owner.crash() if kill else owner.stop())
        owner.host.start(owner)

    def random_wait_s(self):
        waited = re.search(r"Data has waited (\d+) ms for the program", self.owner().said())
        return min(int(waited[1]) / 1000, LONGEST_RANDOM_WAIT_S) if waited and self.protocol == "diameter" else 0

    def judge(self, report, program_died):
        """No message is lost or repeated."""
        lost = {}
        for way, before in self.lost_before.items():
            self.lost_before[way] = set(range(report["sent"])) - set(report[way])
            lost[way] = self.lost_before[way] - before
            if len(set(report[way])) != len(report[way]):
                yield f"Messages came twice on the way {way}."
            if self.protocol == "m3ua" and report[way] != sorted(report[way]):
                yield f"Messages came out of order on the way {way}."
        repeats, self.repeats_before = report["marked_repeats"] - self.repeats_before, report["marked_repeats"]
        print(f"  {self.application}: lost {len(lost['there'])} there and {len(lost['back'])} back; repeated {repeats}")
        if any(lost.values()):
            yield "Messages were lost."
        if repeats:
            yield f"{repeats} requests were repeated."
        own_wait_s = self.random_wait_s() if program_died is not None else 0
        if report["worst_s"] - own_wait_s > PROMISED_STALL_S:
            yield f"A message took {report['worst_s']:.1f} s, of which the program itself waited {own_wait_s:.1f} s."
        if report["surprises"]:
            yield f"A peer saw what it should not have: {report['surprises']}"


def make_diameter_files(folder):
    """freeDiameterd will not start without credentials, though no peer here uses TLS."""
    (folder / "clients.conf").write_text("ALLOW_IPSEC client.client\n")
    for command in (
        "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout relay.key -out relay.pem -subj /CN=relay.relay",
        "genpkey -genparam -algorithm DH -pkeyopt group:ffdhe2048 -out dh.pem",
    ):
        subprocess.run(["openssl", *command.split()], cwd=folder, check=True, capture_output=True)


async def bring_up(setting):
    arbiter = ARBITERS["embedded"](setting)
    topology = Topology(setting, peer_count=1, arbiter=arbiter.host)
    pair = Pair(setting, topology, Progress().announce, arbiter)
    guest = Guest(
        setting, topology.peers[0], HERE / "links.py", *(f"{protocol}:{port}" for protocol, port, _ in RELAYS)
    )
    topology.peers[0].start(guest)
    relays = [Relay(setting, pair, guest.address, *each) for each in RELAYS]
    make_diameter_files(setting.folder)
    key = configuration.key_file(setting, "application")
    pair.install(
        {
            "application": [{"name": relay.application, "key_file": key} for relay in relays],
            "permit": [{"application": relay.application, "transport": "ip"} for relay in relays],
        }
    )
    await arbiter.bring_up()
    await pair.start_gateways()
    await require(lambda: guest.events["listening"], topology.programs, "The guest did not start", timeout_s=120)
    instances = [each for relay in relays for each in relay.instances]
    for each in instances:
        if each.host is not pair.holder("standby"):
            each.host.start(each)
    await require(lambda: guest.events["ready"], topology.programs, "The relays did not come up")
    for each in instances:
        if not each.running:
            each.host.start(each)
    return pair, guest, relays


async def under_traffic(guest, relays, programs, fault):
    """Returns the guest's report, once a message that was sent after the fault has crossed every relay both ways."""
    await guest.order("start")
    await asyncio.sleep(0.3)
    await fault()
    await require(lambda: all(relay.owner() for relay in relays), programs, "No program took over")
    after = (await guest.order("report"))["relays"]
    for stopped in (False, True):
        for _ in range(20 * 2 * PROMISED_STALL_S):
            await asyncio.sleep(0.05)
            now = (await guest.order("report"))["relays"]
            newest = {name: each["sent"] - 1 if stopped else after[name]["sent"] for name, each in now.items()}
            if all(max(now[name][way], default=-1) >= newest[name] for name in now for way in ("there", "back")):
                break
        else:
            last = {name: (each["there"][-1:], each["back"][-1:], each["surprises"][:3]) for name, each in now.items()}
            raise DrillFailed(f"Messages no longer cross every relay. Of {newest}, the last were {last}.")
        await guest.order("stop")
    await asyncio.sleep(0.2)  # For a straggler or a repeat to show.
    return (await guest.order("report"))["relays"]


async def play(setting):
    pair, guest, relays = await bring_up(setting)
    programs, injector = pair.topology.programs, Injector(pair, peers=[])

    async def cut_power():
        await pair.calm(0.3)
        await injector.strike([schema.read(Fault, {"do": "power-off", "target": "primary", "for_s": 0.5})])
        await pair.calm(0.3)

    def restart(kill):
        return lambda: asyncio.gather(*(relay.restart(kill) for relay in relays))

    failures = []
    for title, fault, died in (
        ("power cut", cut_power, {"remote": None, "twins": True}),  # None: the program is not even replaced.
        ("restart", restart(kill=False), {"remote": False, "twins": False}),
        ("kill", restart(kill=True), {"remote": True, "twins": True}),
    ):
        reports = await under_traffic(guest, relays, programs, fault)
        print(f"{title}: the slowest message took {max(each['worst_s'] for each in reports.values()):.3f} s")
        for relay in relays:
            complaints = relay.judge(reports[relay.name], died[relay.placement])
            failures += [f"{relay.application}, {title}: {complaint}" for complaint in complaints]
    if pair.history[-1]["record"]["epoch"] == pair.history[0]["record"]["epoch"]:
        failures.append("The primary did not change.")
    return [crash for program in programs for crash in program.crashes] + pair.failures + failures


def run(inside, tools, folder):
    peers = {"count": 1, "stack": "linux", "transport": "ip"}
    workload = schema.read(Workload, {"peers": peers, "network": {"adoption": True}})
    try:
        failures = asyncio.run(play(Setting(workload, inside, folder, tools, gateways=tools)))
    except DrillFailed as error:
        failures = [str(error)]
    print("\n".join(failures) or "passed")
    return 1 if failures else 0


if __name__ == "__main__":
    kept = Path(sys.argv[2]).resolve() if sys.argv[2:] else sandbox.SCRATCH / "records"
    sys.exit(sandbox.run_inside(lambda inside: run(inside, Path(sys.argv[1]).resolve(), kept)))
