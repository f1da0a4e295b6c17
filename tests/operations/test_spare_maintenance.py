"""Maintenance belongs to the machine, whichever pair it serves."""

from rig import eventually
from spared_fleet import SparedFleet


def test_idle_spare_that_is_put_in_maintenance_stays_so_in_the_pair_that_it_joins(folder):
    fleet = SparedFleet(folder, pairs=1, spares=1, settings="vacant_after_ms = 2500")
    try:
        fleet.start()
        spare, config = fleet.hosts[-1], folder / "spare0/pairs/pair0/hitless.toml"
        assert spare.ask("maintenance", "on", config, "--reason", "a new fan") == {"maintenance": "a new fan"}
        fleet.power_off(("pair0", "b"))
        eventually(lambda: spare.ask("status", config, expect=None).get("role") == "standby", seconds=30)
        assert spare.ask("status", config, expect=None)["maintenance"] == "a new fan"
        spare.ask("maintenance", "off", config)
        assert not list((folder / "spare0/state").rglob("maintenance"))
    finally:
        fleet.close()
