"""A host that treats only its own service address as it should is found out before a takeover."""

import time
from typing import Callable

import pytest
from rig import PEER, Gateway, Site, eventually

_ONLY_OWN = "nft 'table ip host { chain in { type filter hook input priority 0; ip daddr 192.0.2.1 drop; }; }'"
_FAULTS = {
    "firewall": (_ONLY_OWN, "nft delete table ip host"),
    "routing rule": (f"ip rule add from 192.0.2.1 to {PEER} blackhole", "ip rule del from 192.0.2.1"),
}


def finding_of(gateway: Gateway) -> str:
    findings = gateway.ask("doctor", expect=None)["findings"]
    return str(next(each["verdict"] for each in findings if each["check"] == "adoption"))


def start_peer(site: Site) -> None:
    site.start_peer([2905], "--asconf", "off")
    site.await_associations(1)


@pytest.mark.parametrize("steering", ["adoption", "shadowing"])
@pytest.mark.parametrize("fault", _FAULTS)
def test_the_verdict_shows_it_and_doctor_finds_the_repair(
    make_site: Callable[..., Site], fault: str, steering: str
) -> None:
    site = make_site(steering=steering)
    site.b.host.shell(_FAULTS[fault][0])
    site.start()
    start_peer(site)
    eventually(lambda: "standby-adoption" in site.a.status()["flaws"])
    assert site.a.ask("status", expect=3)["verdict"] == "unprotected"

    site.b.host.shell(_FAULTS[fault][1])
    assert finding_of(site.b) == "ok"
    eventually(lambda: site.a.status()["protected"])


def test_doctor_and_drain_find_a_fault_that_is_newer_than_the_last_trial(make_site: Callable[..., Site]) -> None:
    site = make_site(steering="adoption")
    site.start()
    start_peer(site)
    eventually(lambda: site.a.status()["protected"])
    site.b.host.shell(_ONLY_OWN)
    assert "could not use the primary's address" in site.a.ask("drain", expect=1)["error"]

    site.b.host.shell(_FAULTS["firewall"][1])
    assert finding_of(site.b) == "ok"
    site.b.host.shell(_ONLY_OWN)
    time.sleep(3.2)  # A younger trial is taken as it is.
    assert finding_of(site.b) == "failed"
    assert [each["reason"] for each in site.a.ask("history")] == ["first-start"]
