"""Networks that filter or translate, as rules for nftables, and what a pair must bear on each."""

from contextlib import closing

import pytest
from far_peer import FarPeer, add_router, cut_power, load_rules
from rig import eventually


def chain(hook, priority, rules, kind="filter"):
    return f"table ip {hook} {{ chain rules {{ type {kind} hook {hook} priority {priority}; {rules}; }}; }}; "


NAT = chain("postrouting", 100, "oifname eth0 masquerade", "nat")
NAT_WITH_A_PORT_FOR_EACH_DESTINATION = chain("postrouting", 100, "oifname eth0 masquerade fully-random", "nat")
ONE_TO_ONE_NAT = chain(
    "prerouting",
    -300,
    "iifname far ip daddr 192.0.2.0/24 drop; "
    "ip daddr 198.18.0.1 ip daddr set 192.0.2.1; ip daddr 198.18.0.2 ip daddr set 192.0.2.2",
) + chain("postrouting", 300, "ip saddr 192.0.2.1 ip saddr set 198.18.0.1; ip saddr 192.0.2.2 ip saddr set 198.18.0.2")
ONLY_THE_DIALLED_ADDRESS = chain("forward", 0, "ip saddr 192.0.2.2 drop; ip daddr 192.0.2.2 drop")
ONLY_REPLIES = chain("forward", 0, "iifname far accept; ct state established accept; drop")
BLACK_HOLE = chain("forward", 0, "oifname far ip length > 1400 drop")
DROPS_WHAT_IS_INVALID = chain(
    "input", 0, "ct state established,related accept; meta l4proto sctp ct state invalid drop"
)

# Other tests can slow the disk that all share, and the pair then rightly says for 5 s that it is unprotected.
UNSHARED_DISK = "/dev/shm"

EVERY_STACK = pytest.mark.parametrize("stack", ["usrsctp", "linux"])
EVERY_FAULT = pytest.mark.parametrize("fault", ["crash", "switchover"])


def start_site(make_site, router="", gateways="", **options):
    site = make_site(**{"steering": "adoption", "transport": "ip"} | options)
    site.router = add_router(site, router)
    for gateway in (site.a, site.b) if gateways else ():
        load_rules(gateway.host, gateways)
    return site


def has_proved_both_machines(site):
    """A new peer is given time for its first answers, so "protected" alone might come too early."""
    status = site.a.status()
    proofs = [check for check in status["checks"] if check["check"] == "some-peers"]
    return status["redundant"] and all(proof["result"] == "passed" and proof["age_ms"] < 300 for proof in proofs)


def expect_to_survive(site, fault, stack, *options, **more):
    site.start()
    with closing(FarPeer(site, site.router, stack, *options, seconds=5, **more)) as peer:
        peer.await_echoes(20)
        eventually(lambda: has_proved_both_machines(site), seconds=3.5)  # It has been up for 1.5 s.
        if fault == "crash":
            cut_power(site, "a")
        else:
            site.a.ask("switchover")
            assert site.a.status()["epoch"] == 2
        peer.expect_every_echo()
        if fault == "switchover":
            eventually(lambda: has_proved_both_machines(site), seconds=1)
            assert site.a.status()["epoch"] == 2
