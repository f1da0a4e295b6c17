"""What the drill knows of the pair's spares. Who holds which side is read from the arbiter's record."""

import json

from ..errors import CannotRun
from ..site import addresses, routing
from ..site.program import Program
from . import configuration

_SILENCING = ("kill", "power-off", "wipe", "pause", "isolate", "deaf", "mute")


def install(subject, host, tables):
    """Gives the spare a file for each side, and returns the program and one of the files."""
    setting = subject.setting
    files = []
    for side in addresses.MACHINES:
        nodes = tables["nodes"] | {side: configuration.node_on(setting, host, side)}
        files.append(configuration.write(setting, host.name, tables | {"nodes": nodes, "node": side}, f"-as-{side}"))
    command = [setting.hitless(old=True), "spare", "--name", host.name, *files]
    if subject.topology.routers:
        status, text = host.run(*command, "--print-bird")
        if status != 0:
            raise CannotRun(text)
        routing.install_bird(setting, host, text + "\n")
    return Program(f"spare {host.name}", command, setting.log(host.name)), files[0]


def is_idle(host, setting):
    path = setting.scratch(host.name) / "spare/admin.sock"
    status, text = host.run("curl", "--silent", "--unix-socket", path, "http://spare/status")
    return status == 0 and json.loads(text)["state"] == "idle"


def by_machine(record):
    """The record, with each member called by its machine, and `holders` naming the machine that has each side."""
    holders = {side: record.get("held_by", {}).get(side, side).partition("@")[0] for side in addresses.MACHINES}
    members = {
        role: record[role] and record[role] | {"side": record[role]["node"], "node": holders[record[role]["node"]]}
        for role in ("primary", "standby")
    }
    return record | members | {"holders": holders}


def could_replace(blow):
    return blow.fault.do in _SILENCING and (blow.fault.do, blow.fault.target) != ("kill", "application")
