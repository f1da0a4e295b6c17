"""Two spares have one name, as the hosts gw.site1 and gw.site2 would."""

import json

import pytest
from rig import eventually
from spared_fleet import SparedFleet

OWN = ("pair0", "a")


@pytest.fixture
def fleet(folder):
    """spare0 holds side b."""
    fleet = SparedFleet(folder, pairs=1, spares=2, settings="vacant_after_ms = 2500", spares_name="gw")
    try:
        fleet.start()
        fleet.power_off("spare1")
        fleet.power_off(("pair0", "b"))
        eventually(lambda: is_held_by_a_spare(fleet), seconds=40)
        yield fleet
    finally:
        fleet.close()


def is_held_by_a_spare(fleet):
    status = fleet.gateways[OWN].status()
    return status.get("held_by") == {"b": "gw"} and status["standby"] == "b"


def primary_as_b_says(fleet):
    text = fleet.office.run("curl", "-s", "-m", 1, "--noproxy", "*", "http://10.3.0.2:7412/status").stdout
    return json.loads(text or "{}").get("primary")


def change_address(spare):
    spare.host.shell("ip address flush dev eth0" + "".join(f"; ip address add 10.{n}.254.99/16 dev eth0" for n in "23"))


def test_one_does_not_hand_in_for_the_other(fleet):
    fleet.power_off(OWN)
    eventually(lambda: primary_as_b_says(fleet) == "b", seconds=30)
    fleet.power_off("spare0")
    fleet.power_on(OWN)
    awaited = [f"gw@{fleet.spares['spare0']}"]
    eventually(lambda: fleet.gateways[OWN].status().get("spools_wait_for") == awaited, seconds=40)
    fleet.power_on("spare1")
    eventually(lambda: is_held_by_a_spare(fleet), seconds=40)
    assert fleet.gateways[OWN].status()["spools_wait_for"] == awaited
    (fleet.folder / "spare0/state/spare/serving.txt").write_text("nothing\n")  # as once it has been idle
    change_address(fleet.spare_machines["spare0"])  # It still answers for its former name.
    fleet.power_on("spare0")
    eventually(lambda: fleet.gateways[OWN].status()["spools_wait_for"] == [], seconds=30)


def test_one_keeps_its_side_when_its_address_changes(fleet):
    holder = fleet.spare_machines["spare0"]
    fleet.power_off(OWN)
    eventually(lambda: primary_as_b_says(fleet) == "b", seconds=30)
    holder.kill()
    change_address(holder)
    holder.start()
    eventually(lambda: primary_as_b_says(fleet) == "b", seconds=30)
