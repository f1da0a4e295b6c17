"""A lone primary loses its mate and the arbiter, and keeps the peers' network."""

from rig import OFFICE, await_protection, eventually
from test_routed import ROUTED, ROUTER, start_routed


def test_cut_off_primary_has_stopped_when_its_mate_makes_a_cold_start(make_site):
    site = make_site(settings="cold_start_after_ms = 4000")
    site.start()
    primary, mate = (site.a, site.b) if site.a.status()["role"] == "primary" else (site.b, site.a)
    mate.kill()
    eventually(lambda: " unprotected: Dropped the standby" in (site.folder / "log").read_text())
    for address in OFFICE, mate.management, mate.management.replace("203.0.113", "198.51.100"):
        primary.host.shell(f"ip route add blackhole {address}/32")
    mate.start()
    eventually(lambda: mate.status().get("role") == "primary", seconds=40)
    assert primary.status()["role"] == "joining"


def test_it_has_also_stopped_where_only_a_router_joins_the_machines(make_site):
    site = start_routed(make_site(steering="adoption", peers=ROUTED, settings="cold_start_after_ms = 4000"), ROUTER)
    await_protection(site.a, site.b)
    primary, mate = (site.a, site.b) if site.a.status()["role"] == "primary" else (site.b, site.a)
    mate.kill()
    eventually(lambda: " unprotected: Dropped the standby" in (site.folder / "log").read_text())
    site.office.shell("bridge link set dev to-a isolated on; bridge link set dev to-b isolated on")
    primary.host.shell("ip rule add ipproto udp dport 7413 blackhole")
    mate.start()
    eventually(lambda: mate.status().get("role") == "primary", seconds=40)
    assert primary.status()["role"] == "joining"
