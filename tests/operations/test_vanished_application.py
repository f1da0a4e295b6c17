"""The connections of an application whose machine has vanished do not stay."""

from rig import eventually


def test_both_gateways_free_them_within_seconds(make_site):
    site = make_site()
    site.start()

    def connections():
        return [gateway.status()["applications"][0]["connections"] for gateway in (site.a, site.b)]

    eventually(lambda: min(connections()) > 0)
    rules = (
        "add table inet gone; add chain inet gone {0} {{ type filter hook {0} priority 0; }}; add rule inet gone {0}"
    )
    site.office.run("nft", rules.format("input") + " tcp sport 7411 drop")
    site.office.run("nft", rules.format("output") + " tcp dport 7411 drop")
    eventually(lambda: connections() == [0, 0], 30)
