"""A lone primary that has lost the arbiter cannot know whether it has a successor, so it asks the peer."""

import time

import pytest
from rig import OFFICE, PEER, PRIVILEGED, eventually

pytestmark = pytest.mark.skipif(not PRIVILEGED, reason="shadowing needs root")

SETTINGS = f"""cold_start_after_ms = 3000
[[dial]]
addresses = "{PEER}"
port = 5000
local_port = 6000
application = "echo"
group = "eager"
[group.eager]
rto_max_ms = 500
"""


@pytest.fixture
def site(make_site):
    """The primary has dropped its dead mate, and is then cut off from everything. The peer listens."""
    # Only with shadowing does it hear usrsctp, which answers an INIT at the successor's address.
    site = make_site(settings=SETTINGS, steering="shadowing")
    site.start()
    site.b.kill()
    eventually(lambda: "Dropped the standby" in (site.folder / "log").read_text())
    for address in (PEER, OFFICE, "198.51.100.2", "203.0.113.2"):
        site.a.host.shell(f"ip route add blackhole {address}")
    # As in a routed site, the mate's search by broadcast does not reach it either.
    chain = "chain in { type filter hook ingress device eth0 priority 0; ether type 0x88b5 drop; }"
    site.a.host.shell(f"nft 'table netdev apart {{ {chain}; }}'")
    site.start_peer_with("0 5000 6000 192.0.2.1,192.0.2.2 listen\n")
    return site


def has_association(gateway, *states):
    return gateway.status().get("role") == "primary" and any(
        each["state"] in states for each in gateway.ask("associations")
    )


def test_it_dials_a_peer_that_has_no_association(site):
    time.sleep(2)  # It is now as long as a knock may stand unanswered.
    site.a.host.shell(f"ip route delete blackhole {PEER}")
    eventually(lambda: has_association(site.a, "established"))


def test_it_does_not_restart_its_successors_association(site):
    site.b.start()
    eventually(lambda: "we dial it anew" in (site.folder / "log").read_text(), 30)
    eventually(lambda: has_association(site.b, "established"))
    site.a.host.shell(f"ip route delete blackhole {PEER}")
    eventually(lambda: has_association(site.a, "cookie-echoed", "established"))
    time.sleep(1.5)
    assert not has_association(site.a, "established")
    assert has_association(site.b, "established")
