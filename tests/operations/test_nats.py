"""Peers behind NATs, and a pair behind one."""

from contextlib import closing

from far_peer import FarPeer
from networks import (
    EVERY_FAULT,
    EVERY_STACK,
    NAT,
    NAT_WITH_A_PORT_FOR_EACH_DESTINATION,
    ONE_TO_ONE_NAT,
    UNSHARED_DISK,
    expect_to_survive,
    start_site,
)

FOLDERS_IN = UNSHARED_DISK

UDP = ("--udp-port", 9899)


@EVERY_STACK
@EVERY_FAULT
def test_peer_behind_a_nat(make_site, stack, fault):
    expect_to_survive(start_site(make_site, NAT), fault, stack)


@EVERY_FAULT
def test_peer_behind_a_nat_that_picks_a_port_for_each_destination(make_site, fault):
    site = start_site(make_site, NAT_WITH_A_PORT_FOR_EACH_DESTINATION, transport="udp")
    expect_to_survive(site, fault, "usrsctp", *UDP)


@EVERY_STACK
@EVERY_FAULT
def test_pair_behind_a_one_to_one_nat(make_site, stack, fault):
    expect_to_survive(start_site(make_site, ONE_TO_ONE_NAT), fault, stack, dials="198.18.0.1")


def test_pair_that_names_its_public_addresses_needs_no_adoption(make_site):
    site = start_site(make_site, ONE_TO_ONE_NAT, steering="plain")
    for gateway in site.a, site.b:
        text = gateway.config.read_text()
        for number, name in enumerate("ab", 1):
            text = text.replace(f"[nodes.{name}]\n", f'[nodes.{name}]\npublic = "198.18.0.{number}"\n')
        gateway.config.write_text(text)
    expect_to_survive(site, "crash", "usrsctp", "--heartbeat-ms", 100, dials="198.18.0.1")


def test_second_peer_behind_one_nat_does_not_end_the_first_ones_association(make_site):
    site = start_site(make_site, NAT, transport="udp")
    site.start()
    with closing(FarPeer(site, site.router, "usrsctp", *UDP)) as first:
        first.await_echoes(10)
        with closing(FarPeer(site, site.router, "usrsctp", *UDP, number=11)):
            first.expect_every_echo()
    assert "restart_deferred" in (site.folder / "log").read_text()
