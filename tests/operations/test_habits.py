"""What operators bring from other systems: SIGHUP, a role hook, maintenance, and messages that name the mistake."""

import json
import re
import signal
from pathlib import Path

from rig import await_protection, eventually


def log_of(site):
    return (site.folder / "log").read_text()


def put_first(gateway, line):
    gateway.config.write_text(f"{line}\n{gateway.config.read_text()}")


def test_sighup_reloads_or_names_the_key_that_needs_a_restart_and_the_log_level_follows(site):
    put_first(site.a, 'log_level = "warning"')
    site.a.process.send_signal(signal.SIGHUP)
    eventually(lambda: site.a.status()["log_level"] == "warning")
    assert "site/a reloaded" not in log_of(site)
    site.a.ask("log", "--level", "info")
    site.a.process.send_signal(signal.SIGHUP)
    eventually(lambda: "site/a reloaded" in log_of(site))

    site.a.config.write_text(site.a.config.read_text().replace("suspect_after_ms = 400", "suspect_after_ms = 500"))
    site.a.process.send_signal(signal.SIGHUP)
    eventually(lambda: "only a restart can change this: failover.suspect_after_ms." in log_of(site))
    assert site.a.status()["epoch"] == 1


def test_hook_hears_even_a_role_that_ends_within_a_turn(make_site):
    site = make_site()
    site.a.config.write_text(
        """on_role_change = ["sh", "-c", 'echo "$1 $2" >> roles', "hook"]
        pair = "site"
        node = "a"
        key_file = "pair.key"
        state_dir = "state"
        run_dir = "run"
        nodes.a = { service = "192.0.2.1/24", management = "203.0.113.1" }"""
    )
    site.a.start()
    eventually(lambda: site.a.status().get("role") == "primary")
    site.a.process.terminate()
    site.a.process.wait()
    assert (site.folder / "roles").read_text().splitlines()[:2] == ["joining stopped", "primary joining"]


def test_machine_in_maintenance_serves_only_while_it_must_and_the_hook_hears_each_role(make_site):
    site = make_site()
    put_first(site.a, """on_role_change = ["sh", "-c", 'echo "$@" >> roles', "hook"]""")
    site.start()
    assert site.b.ask("switchover", "--to", "a")["result"] == "unchanged"
    site.a.ask("maintenance on", "--reason", "new card")
    eventually(lambda: site.b.status()["role"] == "primary")
    assert "its mate is in maintenance" in site.b.ask("maintenance on", expect=1)["error"]

    site.a.process.terminate()
    site.a.process.wait()
    roles = (site.folder / "roles").read_text().splitlines()
    assert roles[-3:] == ["primary joining site a", "standby primary site a", "stopped standby site a"]
    site.a.start()
    await_protection(site.a, site.b)
    assert site.a.status()["maintenance"] == "new card"
    assert "maintenance" in site.b.ask("switchover", "--to", "a", expect=1)["error"]

    site.b.kill()
    eventually(lambda: site.a.status()["role"] == "primary")
    site.b.start()
    eventually(lambda: site.b.status().get("role") == "primary")
    site.a.ask("maintenance off")
    await_protection(site.a, site.b)
    assert site.b.ask("switchover", "--to", "a")["primary"] == "a"


def test_status_and_the_log_name_what_is_missing(make_site):
    site = make_site(
        settings='[[dial]]\naddresses = "192.0.2.77"\nport = 5000\nlocal_port = 6000\napplication = "echo"'
    )
    key = site.b.config.parent / "pair.key"
    right = key.read_text()
    key.write_text("this is not the pair's key")
    site.start_arbiter()
    site.a.start()
    site.b.start()
    eventually(lambda: "key_file" in site.a.status().get("why_unprotected", ""))
    assert "cable" not in site.a.text("doctor")
    eventually(lambda: 'from 203.0.113.2: it is not signed with the key of the pair "site"' in log_of(site))

    site.b.kill()
    key.write_text(right)
    site.b.start()
    await_protection(site.a, site.b)
    site.start_peer([2905, 2906])
    eventually(lambda: "(from port 10001 to port 2906, over UDP)" in log_of(site))
    eventually(lambda: site.a.host.run("hitless", "status", site.a.config).returncode == 4)
    failover_method = eventually(
        lambda: (failover_method := site.a.status()["failover_method"])["opening"] == 1 and failover_method
    )
    assert sum(failover_method["by_method"].values()) + failover_method["exposed"] == 1


def fields_of(value):
    if isinstance(value, dict):
        return {*value} | fields_of([inner for key, inner in value.items() if key != "counters"])
    return {field for each in value for field in fields_of(each)} if isinstance(value, list) else set()


def test_commands_find_the_file_that_was_named_and_every_field_of_the_status_is_documented(site):
    eventually(lambda: site.a.status()["applications"])
    page = (Path(__file__).parents[2] / "docs/reference/status.md").read_text()
    assert [field for field in fields_of(json.loads(site.a.get("/status")[1])) if f"`{field}`" not in page] == []

    def run(*command):
        return site.a.host.run(*command)

    assert run("env", "HITLESS_CONFIG=/nowhere", "hitless", "check", "--config", site.a.config).returncode == 0
    assert run("env", f"HITLESS_CONFIG={site.a.config}", "hitless", "check").returncode == 0
    assert "differs" not in run("taskset", "1", "hitless", "doctor", "site/b/../a/hitless.toml").stdout
    assert "switchover" in run("hitless").stderr
    assert run("hitless", "version").stdout == run("hitless", "--version").stdout
    commit = (Path(__file__).parents[2] / ".git").exists()
    assert re.match(r"\d+\.\d+\.\d+" + r"\+[0-9a-f]{7}" * commit, run("hitless", "version").stdout)
    assert "Did you mean `status`?" in run("hitless", "stauts").stderr
