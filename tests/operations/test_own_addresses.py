"""One peer whose associations differ in the addresses of ours that they have."""

import re
import time

SECOND = '[[listener]]\nport = 2906\ntransport = "udp"\napplication = "echo"\n'


def test_no_probe_leaves_from_an_address_that_its_association_lacks(make_site):
    site = make_site(settings=SECOND + 'local_addresses = ["192.0.2.11", "192.0.2.12"]')
    for gateway in (site.a, site.b):
        text = re.sub(r'"192.0.2.(\d)/24"', r'[\g<0>, "192.0.2.1\1/24"]', gateway.config.read_text())
        text = text.replace("port = 2905", 'port = 2905\nlocal_addresses = ["192.0.2.1", "192.0.2.2"]')
        gateway.config.write_text(text)
    site.start()
    dials = ["2905 192.0.2.1", "2906 192.0.2.11"] * 10
    site.start_peer_with("".join(f"{index} {10000 + index} {dial} dial\n" for index, dial in enumerate(dials)))
    for _ in range(60):
        time.sleep(0.1)
        assert "association_failed" not in (site.folder / "log").read_text()
    site.await_associations(len(dials))
