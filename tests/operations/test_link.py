"""What the operator sees of the link, and a log that leaves one which fails it."""

from rig import eventually
from test_looking import metrics_of

# The log's datagrams begin with these two bytes. Heartbeats share their port, and pass.
_DROP_THE_LOG = """table inet test {
  chain input { type filter hook input priority 0; ip daddr 198.51.100.2 udp dport > 0 @th,64,16 0x484c drop; }
}"""


def test_log_that_stands_still_moves_to_the_other_network_without_costing_the_standby(site):
    assert "ms there and back" in site.a.text("status")
    assert metrics_of(site.a)["hitless_link_round_trip_seconds"] > 0

    site.b.host.shell(f"nft '{_DROP_THE_LOG}'")
    site.start_peer([2905] * 20)
    site.await_associations(20)
    eventually(lambda: site.a.status()["log_network"] == "management")
    assert "Dropped the standby" not in (site.folder / "log").read_text()

    unprotected = metrics_of(site.a)["hitless_unprotected_seconds_total"]
    site.b.kill()
    eventually(lambda: metrics_of(site.a)["hitless_unprotected_seconds_total"] > unprotected + 0.5)
