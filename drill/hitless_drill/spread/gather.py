"""--gather: makes each pair's manifest from the roles' notes, and has it judged.

A fleet's records are too large to move. So each pair is judged where its records are, and elsewhere its report will do.
"""

import json
import operator
from pathlib import Path

from ..errors import DrillFailed
from ..modes import fleet, judged
from ..site import addresses
from ..site.instruments import Capture
from ..subjects.gateway import APPLICATION_RECORDS
from ..subjects.pair import says_the_same
from . import plan as plans
from .machine import read_notes

_CAVEAT = (
    "The run was on separate machines. The faults were struck from outside and their times are the operator's word, "
    "waits include the difference between two clocks, and the capture is from the peers' machine."
)


async def run(setting, progress, options):
    plan, members = plans.load(options.plan, setting)
    faults = json.loads(Path(options.gather).read_text()) if options.gather else []
    here = [member for member in members if member.path(Capture.FILE).exists()]
    for member in here:
        manifest = _manifest(plan, member, faults)
        if not manifest["arbiter"]:
            raise DrillFailed(" ".join([f"The arbiter has no record of {member.pair}.", *manifest["failures"]]))
        if len(members) > 1:
            _excuse_standbys(manifest)
        member.path("manifest.json").write_text(json.dumps(manifest, indent=1))
    if len(members) == 1:
        return judged.judge(members[0], options.json, options.html)
    fleet.judge_all(here)
    reports = [json.loads(path.read_text()) for each in members if (path := each.path("report.json")).exists()]
    if len(reports) < len(members):
        progress.say(f"{len(reports)} of {len(members)} pairs are judged. Copy each report.json to one machine.")
        return 2
    verdicts = [(0 if each["passed"] else 2 if each["inconclusive"] else 1, each) for each in reports]
    status = fleet.report(members, verdicts, _etcd_load(plan, setting), progress, options)
    _show_events(members, reports, progress)
    return status


def _show_events(members, reports, progress):
    faults = [fault for report in reports for fault in report["faults"]]
    returns = [note for member in members for note in read_notes(member) if "protected_after_s" in note]
    for event, actions in (("outage", ["power-off"]), ("roll", ["switchover", "kill"])):
        stalls = [fault["max_stall_ms"] for fault in faults if fault["do"] in actions]
        waits = [note["protected_after_s"] for note in returns if note["event"] == event]
        if stalls and waits:
            progress.say(
                f"  the {event}: worst stall {max(stalls)} ms; "
                f"{len(waits)} gateways were protected again, the last {max(waits):.1f} s after its return"
            )


def _etcd_load(plan, setting):
    notes = read_notes(setting)
    samples, cpu_s = [], 0
    for second in sorted({note["second"] for note in notes}):
        members = [note for note in notes if note["second"] == second]
        cpu_s += sum(each["cpu_s"] for each in members)
        samples.append((cpu_s, max(each["writes"] for each in members), sum(each["rss_mb"] for each in members)))
    return fleet.etcd_load(samples, plan.outage.at_s - 1) if samples else {}


def _faults_of_outage(plan, setting):
    span = {"begin_ns": plan.time_ns(plan.outage.at_s), "end_ns": plan.time_ns(plan.outage.end_s)}
    lost = [name for name, address in setting.network.service.items() if address in plan.outage.machines]
    return [{"do": "power-off", "target": "primary", "host": name, **span} for name in lost]


def _unfinished(plan, finished):
    """Only a machine that the operator has struck may stay away."""
    planned = plan.outage.machines or plan.roll
    return [
        f"Machine {name} did not finish the plan." for name in addresses.MACHINES if planned and name not in finished
    ]


def _manifest(plan, setting, faults):
    notes = read_notes(setting)
    workload, start_ns = setting.workload, plan.time_ns(0)

    def all_of(name):
        return [note[name] for note in notes if name in note]

    return setting.heading | {
        "seed": workload.seed,
        "subject": "pair",
        "notes": [_CAVEAT],
        "failures": all_of("failure") + _unfinished(plan, all_of("finished")),
        "load_start_ns": start_ns,
        "load_end_ns": start_ns + round(workload.duration_s * 1e9),
        "end_ns": start_ns + round((workload.duration_s + plan.drain_s) * 1e9),
        "associations": workload.peers.associations,
        "addresses": setting.network.service,
        "peers": [peer for some in all_of("peers") for peer in some],
        "application": {"placement": "remote", "records": [APPLICATION_RECORDS]},
        "scheduled": {direction: count for some in all_of("scheduled") for direction, count in some.items()},
        "captures": [Capture.FILE],
        "expect": workload.expect.given(),
        "faults": [*map(dict, faults), *_faults_of_outage(plan, setting), *all_of("fault")],
        "arbiter": _history([note for note in notes if "record" in note]),
        "machines": {
            name: _use([note for note in notes if note.get("machine") == name]) for name in addresses.MACHINES
        },
    }


def _excuse_standbys(manifest):
    """A machine holds some of a fleet's primaries and some standbys. Only a primary's loss calls for a takeover."""
    for fault in manifest["faults"]:
        earlier = [each["record"] for each in manifest["arbiter"] if each["at_ns"] <= fault["begin_ns"]]
        if fault["target"] == "primary" and earlier and earlier[-1]["primary"]["node"] != fault["host"]:
            fault["target"] = "standby"
            if manifest["expect"].get("takeovers"):
                manifest["expect"]["takeovers"] -= 1


def _history(sightings):
    """Several members may have seen each record. The first to see it tells its time."""
    history = []
    for sighting in sorted(sightings, key=lambda each: (each["record"]["sequence"], each["at_ns"])):
        if not history or not says_the_same(sighting["record"], history[-1]["record"]):
            history.append(sighting)
    return history


def _use(samples):
    return {
        "cpu_s": sum(map(operator.itemgetter("cpu_s"), samples)),
        "peak_rss_mb": max(map(operator.itemgetter("peak_rss_mb"), samples), default=0),
    }
