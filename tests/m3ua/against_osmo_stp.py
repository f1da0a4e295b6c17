"""The M3UA example against an unmodified osmo-stp on the kernel's SCTP, through a power-off and a switchover.

    against_osmo_stp.py BIN [FOLDER_TO_KEEP]

An instance of the example runs on each machine, so the power-off takes the one at work with it.
"""

import asyncio
import collections
import json
import os
import random
import sys
from pathlib import Path

from hitless_drill.errors import DrillFailed
from hitless_drill.faults.injector import Injector
from hitless_drill.progress import Progress
from hitless_drill.setting import Setting
from hitless_drill.site import addresses, sandbox
from hitless_drill.site.program import Program
from hitless_drill.site.topology import Topology
from hitless_drill.subjects import configuration
from hitless_drill.subjects.arbiters import ARBITERS
from hitless_drill.subjects.pair import Pair
from hitless_drill.waiting import require, until
from hitless_drill.workload import schema
from hitless_drill.workload.workload import Fault, Workload

HERE = Path(__file__).resolve().parent
ROUTING_CONTEXT = 1
PROMISED_STALL_S = 3
# A stock Linux peer uses no second address before it has probed it, up to 4.5 s after the handshake.
SECOND_PATH_S = 5


class Caller(Program):
    talks = True

    def __init__(self, setting, host):
        (address,) = setting.network.peer(0, 1)
        guest = [HERE.parents[1] / "tools/guest.sh", host.port("peers").interface, setting.network.with_prefix(address)]
        caller = [sys.executable, "-B", HERE / "caller.py", address, HERE / "osmo-stp.cfg", setting.log("osmo-stp")]
        on_one_core = ["taskset", "-c", random.choice(list(os.sched_getaffinity(0)))]  # A guest is fastest so.
        command = ["env", f"GUEST_WRITABLE={setting.folder}", *on_one_core, *guest, *caller]
        super().__init__("guest", command, setting.log("guest"))
        self.address = address
        self.events = collections.defaultdict(list)

    def on_line(self, line):
        if line.startswith("{"):
            event = json.loads(line)
            self.events[event["event"]].append(event)
        else:
            print(f"guest: {line}")


def install(setting, pair, stp_address):
    dial = {"addresses": [stp_address], "port": addresses.SCTP_PORT, "transport": "ip"}
    pair.install({"dial": [dial | {"application": configuration.APPLICATION}]})
    command = [setting.tool("hitless-m3ua"), ROUTING_CONTEXT, configuration.APPLICATION]
    command.append(configuration.key_file(setting, "application"))
    twins = {}
    for host in pair.application_hosts():
        twins[host] = Program(f"ASP on {host.name}", command + pair.endpoints(host), setting.log(f"asp-{host.name}"))
        host.programs.append(twins[host])
    return twins


async def play(setting):
    arbiter = ARBITERS["embedded"](setting)
    topology = Topology(setting, peer_count=1, arbiter=arbiter.host)
    pair = Pair(setting, topology, Progress().announce, arbiter)
    (stp_host,) = topology.peers
    caller = Caller(setting, stp_host)
    stp_host.programs.append(caller)
    twins = install(setting, pair, caller.address)
    programs = topology.programs

    stp_host.start(caller)
    await arbiter.bring_up()
    await require(lambda: caller.events["ready"], programs, "osmo-stp did not start", timeout_s=120)
    await pair.start_gateways()
    first, second = pair.holder("primary"), pair.holder("standby")
    first.start(twins[first])
    await require(lambda: "ASP-ACTIVE" in twins[first].log.read_text(), programs, "The ASP did not become active")
    second.start(twins[second])

    caller.tell("start")
    await require(lambda: caller.events["answer"], programs, "No call was answered")
    await asyncio.sleep(SECOND_PATH_S)
    injector = Injector(pair, peers=[])
    await injector.strike([schema.read(Fault, {"do": "power-off", "target": "primary", "for_s": 2})])
    await pair.calm(1)
    await injector.strike([schema.read(Fault, {"do": "switchover"})])
    await pair.calm(1.5)
    caller.tell("stop")
    await require(lambda: caller.events["stopped"], programs, "The caller did not stop")
    await until(lambda: len(caller.events["answer"]) >= len(caller.events["call"]), 2 * PROMISED_STALL_S)
    await asyncio.sleep(0.5)  # For a duplicate to show.

    crashes = [crash for program in programs for crash in program.crashes]
    said = [line for twin in twins.values() for line in twin.log.read_text().splitlines()]
    return crashes + pair.failures + list(judge(caller.events, said, setting.log("osmo-stp").read_text(), pair.history))


def judge(events, asp_said, stp_said, history):
    calls, answers = events["call"], events["answer"]
    if sorted(answer["number"] for answer in answers) != list(range(len(calls))):
        yield f"The {len(answers)} answers are not one for each of the {len(calls)} calls."
    if sorted(answer["serial"] for answer in answers) != list(range(1, len(calls) + 1)):
        yield "The serial numbers have a gap or a repeat: the ASP's state did not survive."
    worst_s, slowest = max((answer["at"] - calls[answer["number"]]["at"], answer["number"]) for answer in answers)
    print(
        f"{len(calls)} calls, {len(answers)} answers; the slowest was number {slowest}, after {worst_s * 1000:.0f} ms"
    )
    if worst_s > PROMISED_STALL_S:
        yield "An answer came later than is promised."
    if [line for line in asp_said if line.startswith("ASP-")] != ["ASP-DOWN", "ASP-INACTIVE", "ASP-ACTIVE"]:
        yield f"The ASP did not stay active: {asp_said}"
    if not any(line.startswith("resumed with 1 active") for line in asp_said):
        yield f"No twin took over the active ASP: {asp_said}"
    # It routes only to an active ASP, and ours asked to be active once. So this and the answers show that it stayed so.
    if stp_said.count("matched connection to ASP pair") != 1 or "RESTART" in stp_said or "not permitted" in stp_said:
        yield f"osmo-stp did not keep one association and route over it: {stp_said}"
    if history[-1]["record"]["epoch"] - history[0]["record"]["epoch"] < 2:
        yield "The primary did not change twice."


def run(inside, tools, folder):
    workload = schema.read(
        Workload, {"peers": {"count": 1, "stack": "linux", "transport": "ip"}, "application": {"placement": "local"}}
    )
    try:
        failures = asyncio.run(play(Setting(workload, inside, folder, tools, gateways=tools)))
    except DrillFailed as error:
        failures = [str(error)]
    print("\n".join(failures) or "passed")
    return 1 if failures else 0


if __name__ == "__main__":
    kept = Path(sys.argv[2]).resolve() if sys.argv[2:] else sandbox.SCRATCH / "records"
    sys.exit(sandbox.run_inside(lambda inside: run(inside, Path(sys.argv[1]).resolve(), kept)))
