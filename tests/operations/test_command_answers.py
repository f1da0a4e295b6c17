"""`capture` and `check` say what they have missed, and what `run` would find."""

import json
import subprocess
from typing import Any

from rig import OFFICE, PEER, Site, eventually
from test_looking import sctp_ports_in


def _capture_a_peer_that_comes_later(site: Site, *selection: str) -> tuple[dict[str, Any], set[tuple[int, int]]]:
    file = site.folder / "peer.pcap"
    words = "hitless", "capture", site.a.config, *selection, "--write", file, "--json"
    capture = site.a.host.start(*words, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    assert capture.stderr.readline().startswith("Capturing")
    site.start_peer([2905] * 2)
    site.await_associations(2)
    capture.terminate()
    return json.loads(capture.stdout.read()), set(sctp_ports_in(file))


def test_capture_has_the_associations_that_a_peer_opens_later(site: Site) -> None:
    answer, ports = _capture_a_peer_that_comes_later(site, "--peer", PEER)
    assert ports >= {(10000, 2905), (2905, 10000), (10001, 2905), (2905, 10001)}
    assert answer["missed"] == 0


def test_capture_has_no_other_peers_later_associations(site: Site) -> None:
    answer, ports = _capture_a_peer_that_comes_later(site, "--peer", "192.0.2.99")
    assert not ports and answer["missed"] == 0


def test_capture_counts_what_only_the_primary_could_have_chosen_as_missed(site: Site) -> None:
    answer, ports = _capture_a_peer_that_comes_later(site, "--peer", PEER, "--application", "echo")
    assert not ports and answer["missed"] >= 8


def test_check_refuses_a_second_pair_on_the_addresses_of_a_first(site: Site) -> None:
    site.office.ask(
        *f"""init second --instance 1 --service 192.0.2.1/24,192.0.2.2/24 --interface eth0 --transport udp
            --link 198.51.100.1,198.51.100.2 --management 203.0.113.1,203.0.113.2 --arbiter {OFFICE}:7413""".split()
    )
    second = site.folder / "second/a/hitless.toml"
    text = second.read_text()

    def objection(content: str) -> str:
        second.write_text(content)
        result = site.a.host.run("hitless", "check", second)
        assert result.returncode in (0, 2), result.stderr
        return str(result.stderr) if result.returncode else ""

    assert site.a.host.run("hitless", "check", site.a.config).returncode == 0
    assert "192.0.2.1:9899" in objection(text)
    assert "hitless-site-a" in objection(text.replace("[ports]", "[ports]\nsctp_udp = 9900"))
    elsewhere = text.replace("192.0.2.1/", "192.0.2.11/").replace("192.0.2.2/", "192.0.2.12/")
    assert not objection(elsewhere)
    assert "203.0.113.1:7412" in objection(elsewhere.replace("7422", "7412"))
    site.a.kill()
    eventually(lambda: "hitless-site-a" in objection(text))
    site.a.ask("clean")
    assert not objection(text)
