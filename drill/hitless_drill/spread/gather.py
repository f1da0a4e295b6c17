"""--gather FAULTS: makes each pair's manifest from the roles' notes, and has it judged.

With --as, only the pairs whose peers are at that address are judged, so that their records need not be copied.
"""

import json
import operator

from ..errors import DrillFailed
from ..modes import fleet, judged
from ..site import addresses
from ..site.instruments import Capture
from ..subjects.gateway import APPLICATION_RECORDS
from ..subjects.pair import says_the_same
from . import plan as plans

_CAVEAT = (
    "The run was on separate machines. The faults were struck from outside and their times are the operator's word, "
    "waits include the difference between two clocks, and the capture is from the peers' machine."
)


async def run(setting, progress, options):
    plan, members = plans.load(options.plan, setting)
    if options.address:
        members = [member for member in members if plan.address("peers", member.member) == options.address]
    faults = json.loads(options.gather.read_text())
    for member in members:
        manifest = _manifest(plan, member, faults)
        if not manifest["arbiter"]:
            raise DrillFailed(" ".join([f"The arbiter has no record of {member.pair}.", *manifest["failures"]]))
        if plan.pairs > 1:
            _excuse_standbys(manifest)
        member.path("manifest.json").write_text(json.dumps(manifest, indent=1))
    if plan.pairs == 1:
        return judged.judge(members[0], options.json, options.html)
    return fleet.report(members, {}, progress, options)


def _manifest(plan, setting, faults):
    lines = (line for path in setting.folder.glob("notes/*.jsonl") for line in path.read_text().splitlines())
    notes = list(map(json.loads, lines))
    workload, start_ns = setting.workload, round(plan.start * 1e9)

    def all_of(name):
        return [note[name] for note in notes if name in note]

    return setting.heading | {
        "seed": workload.seed,
        "subject": "pair",
        "notes": [_CAVEAT],
        "failures": all_of("failure") + list(_late_verdicts(notes, faults, workload.expect.redundant_s)),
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
        "faults": sorted(map(dict, faults + all_of("fault")), key=operator.itemgetter("begin_ns")),
        "arbiter": _history([note for note in notes if "record" in note]),
        "machines": {
            name: _use([note for note in notes if note.get("machine") == name]) for name in addresses.MACHINES
        },
    }


def _late_verdicts(notes, faults, limit_s):
    """The judge reads redundancy from the arbiter's record. The machine that has come back must say "protected" too."""
    for fault in faults:
        if limit_s and fault["end_ns"]:
            said = {
                note["verdict"]
                for note in notes
                if note.get("machine") == fault["host"] and 0 < note["at_ns"] - fault["end_ns"] <= limit_s * 1e9
            }
            if "protected" not in said:
                yield f"Within {limit_s} s of its return, {fault['host']} said only {sorted(map(str, said))}."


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
