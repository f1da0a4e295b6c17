"""Settings that need a restart are changed one machine at a time, and no call drops. Meanwhile the status is true."""

import os
import re
import subprocess
import time

import pytest
from rig import PEER, PRIVILEGED, await_protection, eventually


def _edit(gateway, old, new):
    text = gateway.config.read_text()
    assert re.search(old, text)
    gateway.config.write_text(re.sub(old, new, text))


def _steer(gateway, steering):
    text = re.sub(r"(?m)^(\[steering\]|adoption|shadowing).*\n", "", gateway.config.read_text())
    gateway.config.write_text(text if steering == "plain" else f"{text}\n[steering]\n{steering} = true\n")


def _restart(gateway):
    gateway.process.terminate()
    gateway.process.wait()
    gateway.start()
    eventually(lambda: gateway.status().get("role") == "standby")


def _ids(site):
    return [each["id"] for each in site.a.ask("associations")]


@pytest.mark.skipif(not PRIVILEGED, reason="shadowing needs BPF")
def test_steering_changes_one_machine_at_a_time_between_any_two_kinds(site):
    site.start_peer([2905] * 3)
    before = [each["id"] for each in site.await_associations(3)]
    for steering in ("adoption", "shadowing", "plain", "shadowing", "adoption", "plain"):
        for gateway in (site.b, site.a):
            eventually(lambda: gateway.ask("drain", expect=None)["result"] == "ready")  # once its paths are proven
            _steer(gateway, steering)
            _restart(gateway)
            await_protection(site.a, site.b)
    site.await_associations(3)
    assert _ids(site) == before


def test_status_does_not_count_on_steering_that_the_survivor_lacks(make_site):
    site = make_site()
    _steer(site.a, "adoption")
    site.start()
    site.start_peer([2905], "--asconf", "off")
    site.await_associations(1)
    methods = site.a.status()["failover_method"]
    assert (methods["exposed"], methods["if_lost"]["a"]["exposed"]) == (1, 1)


def test_standby_with_another_service_address_is_not_handed_the_associations(site):
    site.start_peer([2905])
    site.await_associations(1)
    _edit(site.b, "192.0.2.2/", "192.0.2.22/")
    _restart(site.b)
    eventually(lambda: "standby-address" in site.a.status()["flaws"])
    site.a.ask("drain", expect=1)


def _start_with_adoption_and_a_plain_peer(site):
    site.start()
    site.start_peer([2905], "--asconf", "off")
    site.await_associations(1)
    await_protection(site.a, site.b)


def _assert_that_the_primary_is_needed(site, flaw):
    for gateway in (site.a, site.b):
        eventually(lambda: gateway.status()["flaws"] == [flaw])
    eventually(lambda: site.a.status()["failover_method"]["exposed"] == 1)
    site.a.ask("drain", expect=1)


def test_adoption_is_not_counted_on_while_the_udp_ports_differ(make_site):
    site = make_site(steering="adoption")
    _start_with_adoption_and_a_plain_peer(site)
    site.b.append("[ports]\nsctp_udp = 9900")
    assert "ports.sctp_udp" in site.b.ask("drain", expect=1)["error"]
    _restart(site.b)
    _assert_that_the_primary_is_needed(site, "udp-port")


def test_peers_are_still_heard_if_the_port_is_edited_after_the_drain(make_site):
    site = make_site(steering="adoption")
    _start_with_adoption_and_a_plain_peer(site)
    eventually(lambda: site.a.ask("drain", expect=None)["result"] == "ready")
    site.a.append("[ports]\nsctp_udp = 9900")
    _restart(site.a)
    listens_as_before = f":{9899:04X} " in site.a.host.shell("cat /proc/net/udp")
    for _ in range(100):
        time.sleep(0.1)
        assert listens_as_before or "192.0.2.1" not in site.a.status()["addresses"]


def test_address_that_associations_name_is_missed_for_as_long_as_one_machine_has_it(make_site):
    site = make_site(steering="adoption")
    usual = {gateway: gateway.config.read_text() for gateway in (site.a, site.b)}
    for gateway in usual:
        _edit(gateway, r'"192.0.2.1/(\d+)"', r'["192.0.2.1/\1", "192.0.2.11/\1"]')
    _start_with_adoption_and_a_plain_peer(site)
    site.b.config.write_text(usual[site.b])
    assert "192.0.2.11" in site.b.ask("drain", expect=1)["error"]
    _restart(site.b)
    _assert_that_the_primary_is_needed(site, "standby-address")
    site.a.config.write_text(usual[site.a])
    _restart(site.a)
    await_protection(site.a, site.b)


def test_standby_with_other_limits_is_a_flaw(site):
    site.b.append("[limits]\nsend_memory = 16777216")
    site.b.ask("reload")
    eventually(lambda: site.a.status()["flaws"] == ["limits"])


def test_restarted_standby_has_a_socket_for_the_associations_of_a_listener_that_is_gone(make_site):
    listener = 'port = 3868\napplication = "echo"\ntransport = "ip"'
    site = make_site(settings=f"[[listener]]\n{listener}")
    site.start()
    (site.folder / "table").write_text("0 20000 3868 192.0.2.1 dial\n")
    command = f"hitless-peer --address {PEER} --associations table --record record --command open --heartbeat-ms 100"
    site._add_host("peer", PEER).start(*command.split(), stdin=subprocess.PIPE)
    site.await_associations(1, probed=False)
    for gateway in (site.b, site.a):
        _edit(gateway, re.escape(f"[[listener]]\n{listener}"), "")
        gateway.ask("reload")
    _restart(site.b)
    eventually(lambda: ":0084 " in site.b.host.shell("cat /proc/net/raw"))
    await_protection(site.a, site.b)


def test_switchover_with_adoption_and_long_timers_leaves_the_standby_its_address(make_site):
    site = make_site(steering="adoption")
    _edit(site.a, "suspect_after_ms = 400", "suspect_after_ms = 800")
    site.start()
    site.start_peer([2905])
    site.await_associations(1)
    await_protection(site.a, site.b)
    site.a.ask("switchover")
    for _ in range(20):
        assert "192.0.2.1" in site.a.status()["addresses"]
        time.sleep(0.05)


def test_clean_leaves_the_sockets_of_a_gateway_that_has_another_state_dir(site):
    other = site.a.config.with_name("other.toml")
    text = site.a.config.read_text().replace("192.0.2.", "192.0.3.")
    other.write_text(text.replace('"state"', '"other"').replace('pair = "site"', 'pair = "other"'))
    site.a.host.ask("clean", other, expect=1)
    assert site.a.status()["role"] == "primary"


def test_neither_a_hook_that_hangs_nor_a_full_log_keeps_a_gateway_from_ending(make_site):
    site = make_site()
    hook = """on_role_change = ["sh", "-c", '[ $1 != stopped ] || sleep 60', "hook"]"""
    site.a.config.write_text(f"{hook}\n{site.a.config.read_text()}")
    read_end, write_end = os.pipe()
    site.start_arbiter()
    site.a.allow_beginning_alone()
    process = site.a.host.start("hitless", "run", site.a.config, stderr=write_end)
    eventually(lambda: site.a.status().get("wal") == "complete")
    with open(f"/proc/self/fd/{write_end}", "wb", buffering=0) as filler:
        os.set_blocking(filler.fileno(), False)
        while filler.write(b"."):
            pass
    process.terminate()
    assert process.wait(8) == 0
    os.close(read_end)
    os.close(write_end)


@pytest.mark.parametrize("key", ["on_role_change", "steering.hook"])
def test_hook_that_is_already_hanging_does_not_keep_a_gateway_from_ending(make_site, key):
    site = make_site()
    _steer(site.a, "plain")
    site.a.config.write_text(f'{key} = ["sh", "-c", "touch began; sleep 12"]\n{site.a.config.read_text()}')
    site.a.start()
    eventually((site.folder / "began").exists)
    site.a.process.terminate()
    assert site.a.process.wait(7) == 0
