"""hitless-drill: from the command line to the exit status."""

import asyncio
import dataclasses
import itertools
import json
import subprocess
import sys
from pathlib import Path

from . import options as command_line
from . import sandbox, soak, workload
from .addresses import PeersNetwork
from .errors import CannotRun, DrillFailed
from .progress import Progress
from .setting import Setting


def main(tools, arguments):
    options = command_line.parse(arguments)
    try:
        chosen = _choose_workload(options)
        return sandbox.run_inside(lambda inside: _run(options, _setting(options, chosen, inside, tools)))
    except CannotRun as error:
        return _complain(error)


def _choose_workload(options):
    chosen = workload.load(options.file) if options.file else workload.Workload()
    if options.seed is not None:
        chosen = dataclasses.replace(chosen, seed=options.seed)
    if options.soak:
        chosen = dataclasses.replace(chosen, duration_s=options.soak * 60, fault=())
    return chosen.scaled(options.scale)


def _setting(options, chosen, inside, tools):
    return Setting(
        workload=chosen,
        sandbox=inside,
        folder=options.keep or sandbox.SCRATCH / "records",
        tools=tools,
        gateways=(options.bin or tools).resolve(),
        subject=options.subject,
        arbiter=options.arbiter,
        network=PeersNetwork(options.ipv6),
        overrides=tuple(options.set),
        pcap=options.pcap,
    )


def _run(options, setting):
    try:
        for stale in filter(None, (options.json, options.html)):
            stale.unlink(missing_ok=True)  # An earlier run's verdict must not pass for this one's.
        return _hold(setting) if options.hold else _drill(options, setting)
    except (CannotRun, OSError) as error:
        return _complain(error)
    except DrillFailed as error:
        print(f"FAILED before the load began: {error}")
        if options.json:
            options.json.write_text(json.dumps({"passed": False, "failures": [str(error)]}))
        return 1


def _hold(setting):
    from .hold import hold

    return asyncio.run(hold(setting, Progress()))


def _drill(options, setting):
    # Imported only now: numpy starts threads, and a process with threads cannot enter a user namespace.
    from .drill import Drill

    name = "soak" if options.soak else Path(options.file).stem
    progress, peers, traffic = Progress(), setting.workload.peers, setting.workload.traffic
    progress.say(
        f"{name} on the {setting.subject}, seed {setting.workload.seed}, scale {options.scale:g}: {peers.count} peers, "
        f"{peers.associations:,} associations, {traffic.inbound_per_s:,.0f} messages/s in and "
        f"{traffic.outbound_per_s:,.0f} out for {setting.workload.duration_s:g} s"
    )
    run = asyncio.run(Drill(setting, progress).run(soak.play if options.soak else None))
    manifest = {
        "workload": name,
        "seed": setting.workload.seed,
        "description": _opening_comment(options.file) if options.file else "Faults drawn at random.",
        "subject": setting.subject,
        "scale": options.scale,
        "notes": setting.notes,
        **run,
    }
    setting.path("manifest.json").write_text(json.dumps(manifest, indent=1))
    return _judge(options, setting)


def _opening_comment(file):
    lines = itertools.takewhile(lambda line: line.startswith("#"), Path(file).read_text().splitlines())
    return " ".join(line.lstrip("# ") for line in lines)


def _judge(options, setting):
    command = [setting.tool("hitless-judge"), setting.folder]
    for flag, path in (("--json", options.json), ("--html", options.html)):
        command += [flag, path] if path else []
    status = subprocess.run(command).returncode
    if status != 0 and not options.keep:
        print("To see the logs and records of a run, give it --keep DIR.")
    return status if status in (0, 1) else 2


def _complain(error):
    print(f"hitless-drill: {error}", file=sys.stderr)
    return 2
