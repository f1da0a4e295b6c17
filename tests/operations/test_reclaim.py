"""An idle machine is offered another pair's side just as it is given its own."""

import shutil

from rig import eventually
from spared_fleet import SparedFleet


def _return_as_spare_for_both(fleet, gateway):
    """It reads its own pair's record only once a minute, so it does not see at once that it is named there."""
    other = gateway.config.parent / "other"
    shutil.copytree(fleet.folder / "pair1/a", other, ignore=shutil.ignore_patterns("state", "run"))
    text = (other / "hitless.toml").read_text()
    (other / "hitless.toml").write_text(text.replace('_dir = "', f'_dir = "{gateway.config.parent}/'))
    text = gateway.config.read_text().replace("vacant_after_ms = 2500", 'other_pairs = ["other"]')
    text = text.replace("[arbiter]", "[arbiter]\npoll_ms = 60000")
    gateway.config.write_text(text)
    fleet.power_on(("pair0", "a"))
    eventually(lambda: fleet.spare_states().get("pair0-a") == "idle")


def test_machine_claims_no_side_while_reclaim_gives_it_its_own(folder):
    fleet = SparedFleet(folder, pairs=2, spares=1, settings="vacant_after_ms = 2500")
    try:
        fleet.start()
        fleet.lose_for_good([("pair0", "a")], within_s=10)
        (folder / "spare0/pairs/pair1/hitless.toml").write_text("spoilt")  # So only one machine wants that side.
        returned, mate = fleet.gateways["pair0", "a"], fleet.gateways["pair0", "b"]
        _return_as_spare_for_both(fleet, returned)
        returned.host.start("hitless", "reclaim", returned.config)
        eventually(lambda: mate.status()["held_by"] == {})
        fleet.power_off(("pair1", "b"))
        eventually(lambda: "pair0-a" in fleet.claims() or "is giving this machine" in (folder / "log").read_text(), 15)
        assert "pair0-a" not in fleet.claims()
    finally:
        fleet.close()
