"""A machine that serves one pair still answers for what it has held of another."""

import shutil
from pathlib import Path

from rig import await_protection, eventually
from spared_fleet import SparedFleet


def test_a_spool_does_not_wait_for_a_former_holder_that_serves_another_pair(folder: Path) -> None:
    fleet = SparedFleet(folder, pairs=2, spares=1, settings="vacant_after_ms = 2500")
    try:
        fleet.start()
        a, b = (fleet.gateways["pair0", node] for node in "ab")
        fleet.power_off(("pair0", "b"))
        eventually(lambda: a.status().get("held_by") == {"b": "spare0"} and a.status()["redundant"], 30)
        fleet.power_on(("pair0", "b"))
        eventually(lambda: fleet.spare_states().get("pair0-b") == "idle", 30)
        b.ask("reclaim")
        await_protection(a, b)
        fleet.power_off(("pair1", "b"))
        eventually(lambda: fleet.spare_states()["spare0"] == "pair1/b", 30)
        shutil.rmtree(folder / "spare0/state/spare/pair0/spool")

        for node in "ab":  # With no copy left, the spool waits for every machine that has ever held a side.
            fleet.power_off(("pair0", node))
            for part in "run", "state":
                shutil.rmtree(folder / "pair0" / node / part)
        for node in "ab":
            fleet.power_on(("pair0", node))
        eventually(
            lambda: " spool_waits: No spool is offered without machine spare0" in (folder / "log").read_text(), 40
        )
        eventually(lambda: [each.status()["spools_wait_for"] for each in (a, b)] == [[], []], 30)
    finally:
        fleet.close()
