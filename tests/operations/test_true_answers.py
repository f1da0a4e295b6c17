"""The pair does not say "protected" after a fault that no traffic has shown yet."""

import pytest
from far_peer import load_rules
from networks import chain
from rig import await_protection, eventually


@pytest.mark.parametrize(
    "transport, rule", [("ip", "sctp dport 2905 drop"), ("udp", "udp dport 9899 ip length > 1300 drop")]
)
def test_a_filter_on_the_standbys_port_is_reported_before_any_peer_has_come(make_site, transport, rule):
    site = make_site(transport=transport)
    site.start()
    load_rules(site.b.host, chain("input", 0, rule))
    eventually(lambda: site.a.status()["flaws"] == ["standby-port"])
    site.b.host.shell("nft delete table ip input")
    await_protection(site.a, site.b)


def test_status_is_never_protected_by_an_arbiter_that_was_gone_before_it_was_asked(site):
    for gateway in (site.a, site.b) * 2:
        await_protection(site.a, site.b)
        site.arbiter.kill()
        site.arbiter.wait()
        assert not gateway.status()["redundant"]
        site.start_arbiter()
