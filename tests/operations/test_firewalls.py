"""Firewalls at either end, and a path that drops large packets."""

from contextlib import closing

from far_peer import FarPeer, load_rules
from networks import (
    BLACK_HOLE,
    DROPS_WHAT_IS_INVALID,
    EVERY_FAULT,
    EVERY_STACK,
    ONLY_REPLIES,
    ONLY_THE_DIALLED_ADDRESS,
    UNSHARED_DISK,
    expect_to_survive,
    start_site,
)
from rig import eventually

FOLDERS_IN = UNSHARED_DISK

BARE = ("--asconf", "off", "--quick-failover", "off")


@EVERY_FAULT
def test_gateways_that_drop_what_connection_tracking_calls_invalid(make_site, fault):
    expect_to_survive(start_site(make_site, gateways=DROPS_WHAT_IS_INVALID), fault, "usrsctp", *BARE)


@EVERY_STACK
@EVERY_FAULT
def test_peer_that_accepts_only_the_address_that_it_dialled(make_site, stack, fault):
    expect_to_survive(start_site(make_site, ONLY_THE_DIALLED_ADDRESS), fault, stack)


@EVERY_STACK
@EVERY_FAULT
def test_peer_whose_firewall_passes_only_replies(make_site, stack, fault):
    expect_to_survive(start_site(make_site, ONLY_REPLIES), fault, stack)


def test_a_gateway_that_is_killed_leaves_no_address_for_the_host_to_answer_for(make_site):
    """A flush would remove its rules, and no process would put them back."""
    site = start_site(make_site)
    site.start()
    assert site.b.host.shell("ip -o address show to 192.0.2.0/24")
    site.b.kill()
    eventually(lambda: not site.b.host.shell("ip -o address show to 192.0.2.0/24"), seconds=2)


@EVERY_STACK
def test_large_messages_pass_a_path_that_drops_large_packets(make_site, stack):
    expect_to_survive(start_site(make_site, BLACK_HOLE), "crash", stack, size=3000)


@EVERY_STACK
def test_large_messages_pass_a_path_that_narrows_under_them(make_site, stack):
    site = start_site(make_site)
    site.start()
    with closing(FarPeer(site, site.router, stack, size=3000)) as peer:
        peer.await_echoes(20)
        load_rules(site.router, BLACK_HOLE)
        peer.expect_every_echo()
