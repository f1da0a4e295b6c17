"""Open bugs of the operator's tools: see docs/known-issues.md."""

import shutil
import time

import pytest
from rig import await_protection, eventually


@pytest.mark.xfail(strict=True, reason="only the two machines note blocks", shows="the block is not in force")
def test_a_machine_that_missed_a_block_enforces_it_after_a_cold_start(site):
    site.a.kill()
    eventually(lambda: site.b.get("/primary")[0] == 200)
    site.b.ask("block", "--peer", "192.0.2.7")
    site.b.kill()
    site.a.config.write_text(site.a.config.read_text().replace("[failover]", "[failover]\ncold_start_after_ms = 2500"))
    site.a.start()
    eventually(lambda: site.a.get("/primary")[0] == 200, 30)
    assert site.a.ask("peers")["blocks"], "the block is not in force"


@pytest.mark.xfail(strict=True, reason="only its own disk notes it", shows="the maintenance has ended")
def test_maintenance_outlasts_a_replaced_disk(site):
    site.b.ask("maintenance on", "--force")
    site.b.kill()
    shutil.rmtree(site.b.config.parent / "state")
    site.b.start()
    await_protection(site.a, site.b)
    assert site.b.status()["maintenance"], "the maintenance has ended"


@pytest.mark.xfail(strict=True, reason="only the gateway runs the hook", shows="the hook was not told")
def test_the_role_hook_is_told_of_a_kill(make_site):
    site = make_site()
    roles = site.folder / "roles"
    site.a.config.write_text(f'on_role_change = ["/bin/sh", "-c", "echo $0 >>{roles}"]\n' + site.a.config.read_text())
    site.start()
    eventually(roles.exists)
    site.a.kill()
    time.sleep(1)
    assert "stopped" in roles.read_text(), "the hook was not told"
