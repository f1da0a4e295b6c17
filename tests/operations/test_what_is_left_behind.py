"""What a crash, a lost claim or a local user leaves on a machine does not keep a spare from serving."""

import contextlib
import fcntl
import os
import re

import pytest
from rig import await_protection, eventually
from spared_fleet import SparedFleet


@pytest.fixture
def fleet(folder):
    fleet = SparedFleet(folder, pairs=2, spares=1, settings="vacant_after_ms = 2500")
    try:
        fleet.start()
        yield fleet
    finally:
        fleet.close()


def test_crashed_gateway_leaves_none_of_its_sides_addresses(fleet):
    gateway = fleet.gateways["pair0", "a"]

    def addresses_of_side():
        return re.findall(r"10\.\d\.0\.1/", gateway.host.shell("ip -brief -4 address"))

    eventually(lambda: len(addresses_of_side()) == 3)
    gateway.kill()
    eventually(lambda: not addresses_of_side())


def test_claim_that_was_lost_does_not_bind_a_spare_to_that_pairs_arbiter(fleet):
    spare, note = fleet.spare_machines["spare0"], fleet.folder / "spare0/state/spare/serving.txt"
    spare.kill()
    note.write_text("claim: 0 pair0 1 1\n")
    spare.start()
    eventually(lambda: "claim" not in note.read_text())
    spare.kill()
    fleet.office.shell("etcdctl --user root:secret user delete hitless-pair0")
    spare.start()
    fleet.power_off(("pair1", "b"))
    eventually(lambda: fleet.gateways["pair1", "a"].status().get("held_by") == {"b": "spare0"}, seconds=20)


def test_whoever_can_open_a_run_dir_keeps_neither_a_gateway_from_starting_nor_a_spare_from_claiming(fleet):
    gateway = fleet.gateways["pair0", "a"]
    folders = gateway.config.parent / "run", fleet.folder / "spare0/run/spare/claims"
    gateway.kill()
    with contextlib.ExitStack() as stack:
        for folder in folders:
            descriptor = os.open(folder, os.O_RDONLY)
            stack.callback(os.close, descriptor)
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        gateway.start()
        await_protection(gateway)
        fleet.power_off(("pair1", "b"))
        eventually(lambda: fleet.spare_states() == {"spare0": "pair1/b"}, seconds=20)
    assert [(folder / "lock").stat().st_mode & 0o777 for folder in folders] == [0o600] * 2
