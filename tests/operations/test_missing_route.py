"""A peer to which there is no route leaves a trace."""

from rig import Site, eventually


def test_a_handshake_without_a_route_is_logged_and_counted(site: Site) -> None:
    for gateway in site.a, site.b:
        gateway.append('[[dial]]\naddresses = ["198.18.0.1"]\nport = 2905\nlocal_port = 2906\napplication = "echo"')
    for gateway in site.b, site.a:
        gateway.ask("reload")
    eventually(lambda: "to 198.18.0.1: Network is unreachable" in (site.folder / "log").read_text())
    eventually(lambda: site.a.status()["packets"]["not_sent"] > 0)
