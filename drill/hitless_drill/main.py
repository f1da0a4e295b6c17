"""hitless-drill: from the command line to the exit status."""

import asyncio
import dataclasses
import itertools
import json
import sys
from pathlib import Path

from . import options as command_line
from .errors import CannotRun, DrillFailed
from .players import rogues
from .progress import Progress
from .setting import Setting
from .site import cores, sandbox
from .site.addresses import PeersNetwork
from .workload import workload


def main(tools, arguments):
    options = command_line.parse(arguments)
    try:
        chosen = _choose_workload(options)
        machine_cores = cores.reserve(options.cores) if options.cores else {}
        return sandbox.run_inside(
            lambda inside: _run(options, _setting(options, chosen, inside, tools, machine_cores)),
            own_network=not options.plan,
        )
    except CannotRun as error:
        return _complain(error)


def _choose_workload(options):
    if options.fleet and not options.file:
        options.file = Path(__file__).parents[1] / "fleet.toml"
    chosen = workload.load(options.file) if options.file else workload.Workload()
    if options.seed is not None:
        chosen = dataclasses.replace(chosen, seed=options.seed)
    if options.soak:
        chosen = dataclasses.replace(chosen, duration_s=options.soak * 60)
    if options.soak or options.upgrade_from:
        chosen = dataclasses.replace(chosen, fault=(), expect=dataclasses.replace(chosen.expect, takeovers=None))
    return chosen.scaled(options.scale)


def _heading(options):
    if options.soak:
        name, description = "soak", "Faults drawn at random."
    elif options.upgrade_from:
        name, description = "upgrade", "Half a rolling upgrade, the way back, and a whole upgrade."
    elif options.file:
        lines = itertools.takewhile(lambda line: line.startswith("#"), Path(options.file).read_text().splitlines())
        name, description = Path(options.file).stem, " ".join(line.lstrip("# ") for line in lines)
    else:
        return {}
    return {"workload": name, "description": description, "scale": options.scale}


def _setting(options, chosen, inside, tools, machine_cores):
    return Setting(
        workload=chosen,
        sandbox=inside,
        folder=options.keep or sandbox.SCRATCH / "records",
        plan=options.plan,
        tools=tools,
        gateways=(options.bin or tools).resolve(),
        old_gateways=options.upgrade_from and options.upgrade_from.resolve(),
        heading=_heading(options),
        subject=options.subject,
        arbiter=options.arbiter,
        network=PeersNetwork(options.ipv6, chosen.network.signaling, chosen.network.routed),
        overrides=tuple(options.set),
        pcap=options.pcap,
        machine_cores=machine_cores,
        reclaim=options.reclaim,
        via_standby=options.via_standby,
        through_exec=options.through_exec,
        rogue=options.rogue and rogues.Plan(options.rogue, options.rogue_mbit_s),
        middlebox=options.middlebox,
        cards=options.cards,
        poll_us=options.poll_us,
        witnesses=options.lean,
    )


def _run(options, setting):
    try:
        for stale in filter(None, (options.json, options.html)):
            stale.unlink(missing_ok=True)  # An earlier run's verdict must not pass for this one's.
        return asyncio.run(_run_mode(options, setting))
    except (CannotRun, OSError) as error:
        return _complain(error)
    except DrillFailed as error:
        print(f"FAILED before the load began: {error}")
        if options.json:
            options.json.write_text(json.dumps({"passed": False, "failures": [str(error)]}))
        return 1


async def _run_mode(options, setting):
    # Imported only now: numpy starts threads, and a process with threads cannot enter a user namespace.
    from .faults import timeline
    from .modes import fleet, hold, judged, soak, upgrade
    from .spread import gather, roles

    if options.plan:
        return await (gather.run if options.gather else roles.run)(setting, Progress(), options)
    if options.hold:
        return await hold.run(setting, Progress())
    if options.fleet:
        return await fleet.run(setting, Progress(), options)
    play_faults = soak.play if options.soak else upgrade.play if options.upgrade_from else timeline.play
    return await judged.run(setting, Progress(), options, play_faults)


def _complain(error):
    print(f"hitless-drill: {error}", file=sys.stderr)
    return 2
