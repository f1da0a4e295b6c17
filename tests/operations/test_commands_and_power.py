"""What has exited with 0 has happened once, whichever machines die just after the answer.

As root, a power cut loses all that was not synced.
"""

import base64
import itertools
import json
import os
import signal

import pytest
from commands import Operator
from hitless_drill.site import linux
from hitless_drill.site.disk import FolderDisk, LoopDisk
from rig import PRIVILEGED, eventually

HAS_LOOP_DEVICES = PRIVILEGED and os.path.exists("/dev/loop-control")


class OperatorWithDisks(Operator):
    def __init__(self, site, disks):
        self.disks = disks
        super().__init__(site)

    def freeze(self, *names):
        for name in names:
            getattr(self.site, name).process.send_signal(signal.SIGSTOP)

    def cut_power(self, *names, wipe=False):
        self.freeze(*names)
        for name in names:
            self.disks[name].lose_power()
        super().cut_power(*names)
        for name in names:
            self.disks[name].restore_power(wipe)


@pytest.fixture
def operator(make_site):
    if HAS_LOOP_DEVICES:
        linux.unshare(linux.CLONE_NEWNS)
        linux.run("mount", "--make-rprivate", "/")
    site, disks = make_site(), {}
    for name in "ab":
        path = site.folder / "site" / name / "state"
        path.mkdir()
        disks[name] = LoopDisk(path) if HAS_LOOP_DEVICES else FolderDisk(path)
    try:
        yield OperatorWithDisks(site, disks)
    finally:
        for disk in disks.values() if HAS_LOOP_DEVICES else ():
            linux.run("umount", "--lazy", disk.path)


def test_every_command_outlasts_the_primary_and_its_disk(operator):
    for command in operator.commands():
        primary = operator.primary()
        operator.run(*command.words, stdin=command.stdin)
        operator.cut_power(primary, wipe=True)
        operator.boot(primary)
        assert eventually(command.times) == 1, command.words


def test_every_command_outlasts_both_gateways(operator):
    for command in operator.commands():
        operator.run(*command.words, stdin=command.stdin)
        operator.freeze("a", "b")
        for gateway in operator.site.a, operator.site.b:
            gateway.kill()
        operator.boot("a", "b")
        assert eventually(command.times) == 1, command.words


def spooled(operator, application):
    """How often the latest spool of that mailbox has the message of the commands."""
    spools = json.loads(operator.run("spool", "list", "--json"))
    ids = [each["id"] for each in spools if each["application"] == application]
    export = operator.run("spool", "export", "--id", ids[-1]) if ids else ""
    return export.count(f'"{b"one".hex()}"') + export.count(f'"{base64.b64encode(b"one").decode()}"')


@pytest.mark.parametrize(
    "last, waiting, aside", [(0, 0, 1), (1, 1, 0), (2, 0, 1), (3, 0, 0)], ids=["import", "feed", "skip", "drop"]
)
def test_a_mailbox_command_shows_in_the_spool_after_a_power_cut_of_both_machines(operator, last, waiting, aside):
    for command in itertools.islice(operator.commands(), last + 1):
        operator.run(*command.words, stdin=command.stdin)
    operator.cut_power("a", "b")
    operator.boot("a", "b")
    assert operator.site.a.status()["reason"] == "cold-start"
    assert (spooled(operator, "echo"), spooled(operator, "echo/aside")) == (waiting, aside)


def test_a_block_and_its_end_outlast_a_power_cut_of_both_machines(operator):
    for verb, times in ("block", 1), ("unblock", 0):
        operator.run(verb, "--peer", "192.0.2.200")
        operator.cut_power("a", "b")
        operator.boot("a", "b")
        assert operator.blocks("192.0.2.200") == times


@pytest.mark.skipif(not HAS_LOOP_DEVICES, reason="needs root")
def test_maintenance_outlasts_a_power_cut_that_loses_an_unsynced_write(operator):
    unsynced = operator.disks["a"].path / "unsynced"
    for words, reason in (["on", "--reason", "a fan"], "a fan"), (["off"], None):
        operator.run("maintenance", *words)
        with open(unsynced, "a") as file:
            file.write("lost")
        operator.cut_power("a", "b")
        assert not unsynced.exists() or "lost" not in unsynced.read_text()
        operator.boot("a", "b")
        assert operator.site.a.status()["maintenance"] == reason
