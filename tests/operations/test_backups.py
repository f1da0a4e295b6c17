"""The arbiter tells a machine of the commands that its disk has missed."""

import shutil

import pytest
from rig import await_protection, eventually

BLOCKED, LIFTED = "192.0.2.7", "192.0.2.8"


def _replace_disk(site):
    site.b.kill()
    shutil.rmtree(site.b.config.parent / "state")
    site.b.start()
    await_protection(site.a, site.b)
    eventually((site.b.config.parent / "state/maintenance-known").exists)


@pytest.mark.parametrize("arbiter_is_emptied", [False, True])
def test_a_machine_that_missed_a_block_enforces_it_after_a_cold_start(site, arbiter_is_emptied):
    site.a.ask("block", "--peer", LIFTED)
    if arbiter_is_emptied:
        site.arbiter.kill()
        site.arbiter.wait()
        shutil.rmtree(site.folder / "records")
        site.start_arbiter()
    await_protection(site.a, site.b)
    site.a.kill()
    eventually(lambda: site.b.get("/primary")[0] == 200)
    site.b.ask("unblock", "--peer", LIFTED)
    site.b.ask("block", "--peer", BLOCKED)
    site.b.kill()
    site.a.config.write_text(site.a.config.read_text().replace("[failover]", "[failover]\ncold_start_after_ms = 2500"))
    site.a.start()
    eventually(lambda: site.a.get("/primary")[0] == 200, 30)
    assert [each["peer"] for each in site.a.ask("peers")["blocks"]] == [BLOCKED]


def test_maintenance_and_its_end_outlast_a_replaced_disk(site):
    site.b.ask("maintenance on", "--force", "--reason", "a new disk")
    _replace_disk(site)
    assert site.b.status()["maintenance"] == "a new disk"
    site.b.ask("maintenance off")
    _replace_disk(site)
    assert site.b.status()["maintenance"] is None


def test_an_arbiter_that_missed_the_end_of_a_maintenance_does_not_revive_it(site):
    site.b.ask("maintenance on", "--force")
    await_protection(site.a, site.b)
    site.arbiter.kill()
    site.arbiter.wait()
    site.b.ask("maintenance off")
    site.b.kill()
    site.start_arbiter()
    site.b.start()
    await_protection(site.a, site.b)
    assert site.b.status()["maintenance"] is None


def test_a_block_that_the_arbiter_has_missed_too_is_confirmed_only_once_it_would_outlast_a_cold_start(site):
    site.a.kill()
    eventually(lambda: site.b.get("/primary")[0] == 200)
    site.b.ask("reset", "--peer", BLOCKED)  # Its WAL is now one that the record names.
    site.arbiter.kill()
    site.arbiter.wait()
    assert "is in force" in site.b.ask("block", "--peer", BLOCKED, expect=1)["error"]
    assert site.b.ask("peers")["blocks"]
    site.start_arbiter()
    eventually(lambda: "error" not in site.b.ask("block", "--peer", BLOCKED, expect=None))
    site.b.kill()
    site.a.config.write_text(site.a.config.read_text().replace("[failover]", "[failover]\ncold_start_after_ms = 2500"))
    site.a.start()
    eventually(lambda: site.a.get("/primary")[0] == 200, 30)
    assert site.a.ask("peers")["blocks"], "the block is not in force"
