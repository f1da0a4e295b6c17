"""Settings are changed one machine at a time under load, and no call drops. Steering is in test_differing_machines."""

import json
import os
import shutil
import signal
import struct
import time
import tomllib

import pytest
from rig import OFFICE, await_protection, eventually

MESSAGES_PER_S = 300
SEND = 1


def _toml(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {_toml(each)}" for key, each in value.items()) + "}"
    return "[" + ", ".join(map(_toml, value)) + "]" if isinstance(value, list) else json.dumps(value)


def _changed(text, changes):
    settings = tomllib.loads(text)
    for path, value in changes.items():
        *tables, key = path.split(".")
        table = settings
        for name in tables:
            table = table.setdefault(name, {})
        table[key] = value
    return "".join(f"{key} = {_toml(value)}\n" for key, value in settings.items())


class Calls:
    """Three associations, whose messages the application sends back."""

    def __init__(self, site):
        entries = (
            struct.pack("<qQIIIHBB", n * 10**9 // MESSAGES_PER_S, n + 1, n % 3, 100, 0, 0, SEND, 0)
            for n in range(120 * MESSAGES_PER_S)
        )
        (site.folder / "schedule").write_bytes(b"".join(entries))
        site.start_peer([2905] * 3, "--schedule", "schedule", "--association-max-retrans", 100)
        site.await_associations(3)
        self.peer = site.peer
        print("start", time.time_ns(), file=self.peer.stdin, flush=True)

    def _status(self):
        print("status", file=self.peer.stdin, flush=True)
        return json.loads(self.peer.stdout.readline())

    def check(self):
        sent = self._status()["sent"]
        eventually(lambda: self._status()["received"] > sent)
        status = self._status()
        assert [status[count] for count in ("up", "lost", "not_offered", "send_failed", "corrupt")] == [3, 0, 0, 0, 0]
        assert status["received"] <= status["sent"]


def _roll(site, calls, changes, stays_paired):
    usual = {gateway: gateway.config.read_text() for gateway in (site.b, site.a)}
    for step in (changes, {}):
        for gateway, text in usual.items():
            gateway.process.terminate()
            assert gateway.process.wait() == 0
            gateway.config.write_text(_changed(text, step))
            gateway.start()
            if stays_paired or gateway is site.a:
                await_protection(site.a, site.b)
            else:
                eventually(lambda: site.a.status()["standby"] is None and site.a.status()["wal"] == "complete")
            calls.check()


def test_keys_in_which_the_two_machines_may_differ_meanwhile(site):
    changes = {
        "state_dir": "other-state",
        "run_dir": "other-run",
        "threads": 3,
        "always_parallel": True,
        "realtime_priority": 0,
        "log_format": "json",
        "ports.sctp_udp": 9900,
        "ports.admin": 7512,
        "arbiter.poll_ms": 300,
        "arbiter.timeout_ms": 1000,
        "failover.heartbeat_interval_ms": 100,
        "failover.suspect_after_ms": 1000,
        "failover.max_timeout_ms": 500,
        "failover.slow_standby_ms": 2000,
        "failover.cold_start_after_ms": 30000,
        "link.fallback": False,
        "link.dscp": 40,
        "wal.always": False,
        "wal.optional": True,
        "wal.slack": 1 << 20,
        "wal.slow_ms": 900,
        "kernel.fence": False,
    }
    _roll(site, Calls(site), changes, stays_paired=True)


def test_the_links_port_and_addresses_by_way_of_the_primarys_wal(site):
    changes = {"ports.link": 7510}
    for number, (name, gateway) in enumerate((("a", site.a), ("b", site.b)), 11):
        gateway.host.shell(f"ip address add 198.51.100.{number}/24 dev eth0")
        changes[f"nodes.{name}.link"] = f"198.51.100.{number}"
    _roll(site, Calls(site), changes, stays_paired=False)


def test_primary_that_is_killed_while_the_arbiter_is_away_is_taken_over_when_that_is_back(site):
    calls = Calls(site)
    site.arbiter.kill()
    eventually(lambda: site.a.status()["failsafe"])
    site.a.kill()
    site.start_arbiter()
    calls.check()


def test_primary_that_is_killed_after_it_has_gone_on_alone_is_not(site):
    site.arbiter.kill()
    eventually(lambda: site.a.status()["failsafe"])
    site.b.process.send_signal(signal.SIGSTOP)
    eventually(lambda: "Dropped the standby" in (site.folder / "log").read_text())
    site.a.kill()
    site.b.process.send_signal(signal.SIGCONT)
    site.start_arbiter()
    eventually(lambda: site.b.status()["arbiter_reachable"])
    time.sleep(1)
    assert site.b.status()["role"] == "standby"


@pytest.mark.parametrize("order", ["ab", "ba"])
def test_another_arbiter_by_reload_and_no_protection_meanwhile(site, order):
    other = f"{OFFICE}:7513"
    site.office.start("hitless", "arbiter", "--listen", other, "--data", "other", "--key-dir", "site/arbiter")
    calls = Calls(site)

    def move(gateway):
        gateway.config.write_text(_changed(gateway.config.read_text(), {"arbiter.endpoints": [other]}))
        gateway.ask("reload")

    first, second = (getattr(site, name) for name in order)
    move(first)
    eventually(lambda: not first.status()["redundant"] and not second.status()["redundant"])
    for _ in range(15):  # The primary writes its record every second.
        time.sleep(0.1)
        assert not first.status()["redundant"]
    move(second)
    await_protection(site.a, site.b)
    site.arbiter.kill()
    site.a.kill()
    calls.check()


@pytest.mark.skipif("HITLESS_SLOW_TESTS" not in os.environ, reason="it needs 40 s; `AnotherArbiter.*` is quicker")
def test_machines_that_ask_different_arbiters_and_lose_each_other_are_not_both_primary(site):
    other = f"{OFFICE}:7513"
    site.office.start("hitless", "arbiter", "--listen", other, "--data", "other", "--key-dir", "site/arbiter")
    site.b.config.write_text(_changed(site.b.config.read_text(), {"arbiter.endpoints": [other]}))
    eventually(lambda: "changed" in site.b.ask("reload", expect=None))
    site.b.host.shell("ip route add blackhole 198.51.100.1; ip route add blackhole 203.0.113.1")
    time.sleep(40)
    assert [site.a.status()["role"], site.b.status()["role"]] != ["primary", "primary"]


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_machine_that_restarts_with_another_arbiter_and_cannot_hear_its_mate_begins_nothing_unless_told(site, disk):
    other = f"{OFFICE}:7513"
    site.office.start("hitless", "arbiter", "--listen", other, "--data", "other", "--key-dir", "site/arbiter")
    eventually((site.b.config.parent / "state/arbiter").exists)
    site.b.kill()
    if disk == "empty":
        shutil.rmtree(site.b.config.parent / "state")
    site.b.config.write_text(_changed(site.b.config.read_text(), {"arbiter.endpoints": [other]}))
    site.b.host.shell("ip route add blackhole 198.51.100.1; ip route add blackhole 203.0.113.1")
    site.b.start()
    eventually(lambda: site.b.status().get("arbiter_reachable"))
    time.sleep(2)  # A first start waits 1.5 s for a mate.
    assert [site.a.status()["role"], site.b.status()["role"]] == ["primary", "joining"]
    assert "begin-alone" in site.b.status()["why_unprotected"]
    if disk == "empty":
        for gateway in (site.a, site.b):
            gateway.kill()
        site.b.allow_beginning_alone()
        site.b.start()
        eventually(lambda: site.b.status().get("role") == "primary")
        assert not (site.b.config.parent / "state/begin-alone").exists()
