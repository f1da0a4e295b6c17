"""A routed site whose machines have only each other to test their ports: no peer, or one that takes one address."""

import time
from contextlib import closing

import pytest
from far_peer import FarPeer, cut_power, load_rules
from networks import chain, has_proved_both_machines
from rig import OFFICE, eventually
from test_routed import ROUTED, ROUTER, start_link_local, start_routed

ADDRESSES = {"a": "10.9.0.1", "b": "10.9.0.2"}
DROPS_SCTP = "table inet closed { chain rules { type filter hook input priority 0; udp dport 9899 drop; }; }"


def start_behind_wall(make_site, ignored):
    """The office is the router. It passes nothing between the peers and the ignored address."""
    site = make_site(steering="adoption", peers=ROUTED, transport="ip")
    site.office.shell("ip link add far up type bridge; ip address add 10.8.0.1/24 dev far; ethtool -K far tx off")
    wall = f"oifname far ip saddr {ignored} drop; iifname far ip daddr {ignored} drop"
    load_rules(site.office, chain("forward", 0, wall))
    for gateway in site.a, site.b:
        gateway.host.shell(f"ip route add 10.8.0.0/24 via {OFFICE}")
    return start_routed(site, ROUTER)


def results_of(site, name):
    return [check["result"] for check in site.a.status()["checks"] if check["check"] == name]


@pytest.mark.parametrize("dialled, ignored", ["ab", "ba"])
def test_pair_is_protected_if_every_peer_takes_only_one_address(make_site, dialled, ignored):
    site = start_behind_wall(make_site, ADDRESSES[ignored])
    eventually(lambda: site.a.status()["redundant"])
    with closing(FarPeer(site, site.office, "usrsctp", dials=ADDRESSES[dialled], seconds=12)) as peer:
        peer.await_echoes(20)
        eventually(lambda: results_of(site, "way-in") and has_proved_both_machines(site), seconds=5)
        for _ in range(16):  # Some of these have the routes tried again.
            time.sleep(0.25)
            assert site.a.status()["flaws"] == []
        assert site.a.status()["epoch"] == 1
        cut_power(site, "a")
        peer.expect_every_echo()


@pytest.mark.parametrize("network", ["ipv4", "link-local"])
def test_filter_on_the_standbys_port_is_reported_before_any_peer_has_come(make_site, network):
    if network == "ipv4":
        site = start_routed(make_site(steering="adoption", peers=ROUTED), ROUTER)
    else:
        site = start_link_local(make_site)
    eventually(lambda: site.a.status().get("redundant") and results_of(site, "port") == ["passed"] * 2, 30)
    load_rules(site.b.host, DROPS_SCTP)
    eventually(lambda: site.a.status()["flaws"] == ["standby-port"])
