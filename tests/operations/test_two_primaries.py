"""A lone primary loses every IP route to its mate and the arbiter, and keeps the Ethernet segment."""

from rig import OFFICE, eventually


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
