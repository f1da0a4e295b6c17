"""A machine that a spare has replaced comes back, and cannot use its note of the side that it served."""

import pytest
from rig import eventually
from spared_fleet import SparedFleet

OWN = ("pair0", "b")


@pytest.fixture
def fleet(folder):
    fleet = SparedFleet(folder, pairs=1, spares=1, settings="vacant_after_ms = 2500")
    try:
        fleet.start()
        fleet.power_off(OWN)
        eventually(lambda: fleet.gateways["pair0", "a"].status().get("held_by") == {"b": "spare0"}, seconds=30)
        yield fleet
    finally:
        fleet.close()


def await_idleness(fleet):
    eventually(lambda: " pair0-b spare_idle: " in (fleet.folder / "log").read_text(), seconds=30)


def test_machine_whose_note_is_damaged_spools_its_wal_before_it_is_idle(fleet):
    (fleet.folder / "pair0/b/state/spare/serving.txt").write_text("pair0 f\n")
    fleet.power_on(OWN)
    await_idleness(fleet)
    assert " pair0/b displaced: " in (fleet.folder / "log").read_text()


def test_machine_that_cannot_write_its_note_becomes_idle(fleet):
    (fleet.folder / "pair0/b/state/spare/serving.txt").mkdir()
    fleet.power_on(OWN)
    await_idleness(fleet)
    assert fleet.gateways[OWN].process.poll() is None
