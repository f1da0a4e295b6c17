"""`protected` is true only while either machine could serve, and nothing that a mistake leaves behind outlasts it."""

import json
import subprocess
import time

import pytest
from rig import PRIVILEGED, await_protection, eventually


def _await_flaws(site, *flaws):
    for gateway in (site.a, site.b):
        eventually(lambda: json.loads(gateway.get("/status")[1])["flaws"] == list(flaws))


def _drop(host, match):
    chain = f"chain input {{ type filter hook input priority 0; {match} drop; }}"
    host.shell(f"nft 'table inet trouble {{ {chain}; }}'")


def _mend(site):
    site.b.host.shell("nft delete table inet trouble")
    await_protection(site.a, site.b)


def test_a_standby_that_could_not_serve_is_reported_and_is_not_handed_the_traffic(site):
    site.start_peer([2905])
    site.await_associations(1)
    _drop(site.b.host, "udp dport 9899")
    _await_flaws(site, "standby-peers")
    assert "does not reach the peers" in json.loads(site.a.get("/health")[1])["why_unprotected"]
    assert any('flaw="standby-peers"' in line and line.endswith(" 1") for line in site.a.get("/metrics")[1].split("\n"))
    for command in ("drain", "switchover"):
        assert "does not reach the peers" in site.a.ask(command, expect=1)["error"]
    _mend(site)

    _drop(site.b.host, "udp dport 9899 meta length > 1300")
    _await_flaws(site, "standby-loss")
    _mend(site)

    _drop(site.b.host, "tcp dport 7411")
    _await_flaws(site, "standby-application")
    _mend(site)

    site.a.append('[[listener]]\nport = 2906\ntransport = "udp"\napplication = "echo"')
    site.a.ask("reload")
    _await_flaws(site, "listeners")
    assert site.a.ask("switchover", "--force")["primary"] == "b"


def test_a_filter_on_the_standbys_service_port_is_reported_though_the_association_is_new_and_idle(site):
    _drop(site.b.host, "udp dport 9899 @th,80,16 2905")
    site.start_peer([2905])
    site.await_associations(1, probed=False)
    time.sleep(4)  # by when a new association counts as confirmed
    _await_flaws(site, "standby-peers")
    _mend(site)
    assert site.a.status()["epoch"] == 1


def test_a_primary_whose_port_loses_half_gives_way(site):
    site.start_peer([2905])
    site.await_associations(1)
    _drop(site.a.host, "udp dport 9899 numgen inc mod 5 < 3")
    eventually(lambda: site.b.status()["role"] == "primary")
    _await_flaws(site, "standby-loss")


def test_a_verdict_of_loss_stands_while_the_only_peer_seems_silent(site):
    site.start_peer([2905])
    site.await_associations(1)
    _drop(site.b.host, "udp dport 9899 numgen inc mod 4 < 3")
    _await_flaws(site, "standby-loss")
    for _ in range(100):
        time.sleep(0.05)
        assert json.loads(site.a.get("/status")[1])["flaws"] == ["standby-loss"]


def test_a_wrong_name_is_refused_or_leaves_nothing_behind(make_site):
    site = make_site()
    b, right = site.b, site.b.config.read_text()
    other_pair = right.replace('pair = "site"', 'pair = "sight"')
    b.config.write_text(right.replace('node = "b"', 'node = "a"'))
    assert "mend `node`" in b.host.run("hitless", "run", b.config).stderr
    assert not b.host.shell("nft list tables")

    b.config.write_text(other_pair)  # A machine that has never met its mate cannot know better.
    b.start()
    eventually(lambda: "role" in b.status())
    b.kill()
    b.config.write_text(right)
    site.start()
    tables = b.host.shell("nft list tables | sed 's/held_.*/held/'").splitlines()
    assert sorted(tables) == [
        f"table {family} {name}" for family in ("arp", "inet") for name in ("hitless-site-b", "hitless_held")
    ]
    site.start_peer([2905])
    site.await_associations(1)
    await_protection(site.a, b)

    b.ask("clean", expect=1)
    b.kill()
    b.config.write_text(other_pair)
    assert "belongs to the pair site" in b.host.run("hitless", "run", b.config).stderr
    b.ask("clean")
    assert not b.host.shell("nft list tables; tc filter show dev eth0 egress; ip -o address show to 192.0.2.0/24")
    assert b.host.shell("cat /proc/sys/net/ipv4/neigh/eth0/retrans_time_ms") == "1000\n"


def test_a_second_machine_that_is_started_as_the_primary_is_refused(site):
    site.b.kill()
    eventually(lambda: site.a.status()["standby"] is None)
    second = site._add_host("second", "198.51.100.3", "203.0.113.3")
    config, text = site.a.config.with_name("second.toml"), site.a.config.read_text()
    for theirs, ours in (('"state"', '"second"'), ('"run"', '"second"'), ("100.1", "100.3"), ("113.1", "113.3")):
        text = text.replace(theirs, ours)
    config.write_text(text)
    assert "another machine is running as node a" in second.run("hitless", "run", config).stderr
    assert (site.a.status()["role"], site.a.status()["epoch"]) == ("primary", 1)


@pytest.mark.skipif(not PRIVILEGED, reason="the fence needs BPF")
def test_the_fence_follows_a_clock_that_is_behind_the_hosts(make_site):
    site = make_site()
    if site.b.host.run("unshare", "--time", "true").returncode != 0:
        pytest.skip("this kernel has no time namespaces")
    behind = "unshare --time --monotonic -10 --fork --kill-child hitless run".split()
    site.b.start = lambda: site.b.host.start(*behind, site.b.config)
    site.start()
    site.start_peer([2905])
    site.await_associations(1)
    eventually(lambda: site.b.status()["counters"]["pair"]["probes_sent"] > 0)
    time.sleep(1)  # Probes that its fence kept in would be missed by now.
    assert site.b.status()["fence"] and site.b.status()["redundant"]


def test_drain_heeds_a_flaw_of_the_primary_while_the_arbiter_is_away(site):
    table = "table inet hitless-site-a"
    firewall = site.a.host.start("nft", "--interactive", stdin=subprocess.PIPE)
    print(f"delete {table}; add {table} {{ flags owner; }}", file=firewall.stdin, flush=True)
    _await_flaws(site, "primary-fence")
    site.arbiter.kill()
    eventually(lambda: site.a.status()["failsafe"])
    assert "fence" in site.b.ask("drain", expect=1)["error"]
    assert "fence" in site.b.get("/health")[1]
