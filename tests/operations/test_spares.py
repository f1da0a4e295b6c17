"""Two pairs and one spare, on etcd. The drill `spares` has the embedded arbiter, and traffic."""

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


def test_one_spare_serves_one_pair_and_then_the_other_when_the_first_machine_takes_its_side_back(fleet):
    assert [each["spares"] for each in fleet.ask()] == [1, 1]
    places = {"pair0": ("pair0", "a"), "pair1": ("pair1", "b")}
    (lucky,) = fleet.lose_for_good(places.values(), within_s=10)
    returned = fleet.gateways[places.pop(lucky)]
    (unlucky,) = places.values()

    fleet.power_on((lucky, returned.config.parent.name))
    eventually(lambda: "idle" in fleet.spare_states().values())
    assert returned.ask("status")["held_by"] == {returned.config.parent.name: "spare0"}
    assert "is a spare now" in returned.ask("drain", expect=1)["error"]

    assert returned.host.ask("spool", "list", returned.config) == []

    returned.ask("reclaim")
    await_protection(returned)
    assert returned.status()["held_by"] == {}
    eventually(lambda: fleet.spare_states() == {"spare0": "/".join(unlucky)})
    eventually(lambda: [each["health"] for each in fleet.ask()] == ["protected"] * 2)


def test_spare_whose_gateway_cannot_start_claims_no_side(fleet):
    (fleet.folder / "spare0/pairs/pair0/hitless.toml").write_text("spoilt")
    fleet.power_off(("pair0", "b"))
    eventually(lambda: fleet.claims() or " no_spare: " in (fleet.folder / "log").read_text(), seconds=15)
    assert fleet.claims() == {}
