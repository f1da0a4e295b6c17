"""Peers by name, and what a stranger on their network can do to the gateway's host."""

import os
import re
import subprocess
import sys

import pytest
from rig import PEER, await_protection, eventually

_NAMES = f"""
[peer.east]
addresses = ["{PEER}"]

[peer.west]
addresses = ["192.0.2.128/28"]
"""


def _peers(gateway):
    return {peer["name"]: peer for peer in gateway.ask("peers")["peers"]}


def _ports(gateway):
    return sorted(each["peer_port"] for each in gateway.ask("associations", "--peer", "east"))


def test_a_peer_is_counted_blocked_and_reset_by_name_through_a_takeover(make_site):
    site = make_site(steering="adoption", settings=_NAMES)
    site.start()
    site.start_peer([2905] * 3)
    first, second, _ = sorted(site.await_associations(3), key=lambda each: each["peer_port"])
    primary = site.a if site.a.get("/primary")[0] == 200 else site.b
    survivor = site.b if primary is site.a else site.a
    before = _peers(primary)
    assert (before["east"]["state"], before["east"]["associations"], before["west"]["state"]) == ("up", 3, "down")
    assert 'peer="west"} 0' in primary.get("/metrics")[1]

    assert "no [peer.north]" in survivor.ask("block", "--peer", "north", expect=1)["error"]
    assert "unblock --peer 192.0.2.100 --peer-port 10000" in survivor.text("block", "--id", first["id"])
    survivor.ask("reset", "--peer", "east", "--peer-port", 10001)
    primary.kill()
    eventually(lambda: survivor.get("/primary")[0] == 200)
    eventually(lambda: _ports(survivor) == [10001, 10002])
    assert second["id"] not in [each["id"] for each in survivor.ask("associations")]
    after = _peers(survivor)["east"]
    assert after["up_ms"] > before["east"]["up_ms"] and after["counters"]["associations_failed"] == 2
    eventually(lambda: _peers(survivor)["east"]["counters"]["refused_handshakes"])

    survivor.ask("unblock", "--peer", PEER, "--peer-port", 10000, "--local-port", 2905)
    eventually(lambda: len(_ports(survivor)) == 3)
    survivor.ask("block", "--peer", "east")
    eventually(lambda: not _ports(survivor))
    assert "blocked" in survivor.text("peers")


def test_a_named_peers_counters_do_not_fall_when_a_machine_that_rejoined_takes_over(make_site):
    site = make_site(steering="adoption", settings=_NAMES)
    site.start()
    site.start_peer([2905] * 3)
    site.await_associations(3)
    primary, standby = (site.a, site.b) if site.a.get("/primary")[0] == 200 else (site.b, site.a)
    primary.ask("block", "--peer", "east")
    eventually(lambda: not _ports(primary))
    standby.kill()
    standby.start()
    await_protection(primary, standby)
    primary.kill()
    eventually(lambda: standby.get("/primary")[0] == 200)
    counters = _peers(standby)["east"]["counters"]
    assert (counters["associations_opened"], counters["associations_failed"]) == (3, 3)


def _lone_gateway_with_names(make_site):
    site = make_site()
    _lone_gateway(site, "192.0.2.1/24", "10.9.0.1/24", _NAMES + '[peer.north]\naddresses = ["192.0.2.7", "192.0.2.8"]')
    return site.a


def _rename_east(gateway):
    gateway.config.write_text(gateway.config.read_text().replace("[peer.east]", "[peer.orient]"))


def test_a_reload_does_not_lift_a_block(make_site):
    gateway = _lone_gateway_with_names(make_site)
    gateway.ask("block", "--peer", "east")
    _rename_east(gateway)
    gateway.ask("reload")
    assert _peers(gateway)["orient"]["state"] == "blocked"
    assert f"Blocked: --peer east ({PEER}/32)" in gateway.text("peers")

    gateway.ask("unblock", "--peer", "east")
    assert _peers(gateway)["orient"]["state"] == "down"


def test_a_block_outlasts_a_restart_with_another_name(make_site):
    gateway = _lone_gateway_with_names(make_site)
    gateway.ask("block", "--peer", "east")
    _rename_east(gateway)
    gateway.kill()
    gateway.start()
    eventually(lambda: gateway.host.run("hitless", "peers", gateway.config).returncode == 0)
    assert _peers(gateway)["orient"]["state"] == "blocked"


def test_a_block_outlasts_a_reload_that_moves_the_address(make_site):
    gateway = _lone_gateway_with_names(make_site)
    gateway.ask("block", "--peer", "east")
    _rename_east(gateway)
    gateway.config.write_text(gateway.config.read_text() + '\n[peer.east]\naddresses = ["192.0.2.9"]\n')
    gateway.ask("reload")
    assert [_peers(gateway)[name]["state"] for name in ("east", "orient")] == ["blocked", "blocked"]


def test_a_network_is_blocked_as_a_whole(make_site):
    gateway = _lone_gateway_with_names(make_site)
    gateway.ask("block", "--peer", "192.0.2.128/25")
    assert [name for name, peer in _peers(gateway).items() if peer["state"] == "blocked"] == ["west"]
    gateway.ask("unblock", "--peer", "192.0.2.128/25")
    assert gateway.ask("peers")["blocks"] == []


def test_blocks_outlast_a_cold_start_by_a_machine_that_missed_commands(make_site):
    site = make_site(settings=_NAMES + '[peer.north]\naddresses = ["192.0.2.7"]\n')
    site.start()

    def blocked():
        return [block["peer"] for block in site.a.ask("peers")["blocks"]]

    site.a.ask("block", "--peer", "east")
    site.a.ask("block", "--peer", "west")
    eventually(lambda: "west" in "".join(note.read_text() for note in site.a.config.parent.glob("state/blocks.json")))
    site.a.kill()
    eventually(lambda: site.b.get("/primary")[0] == 200)
    site.b.ask("reset", "--peer", "north")  # Its WAL is now one that the record names.
    site.arbiter.kill()  # So the arbiter misses them too.
    site.arbiter.wait()
    assert "is in force" in site.b.ask("unblock", "--peer", "west", expect=1)["error"]
    assert "is in force" in site.b.ask("block", "--peer", "north", expect=1)["error"]
    site.b.kill()
    site.start_arbiter()
    site.a.config.write_text(site.a.config.read_text().replace("[failover]", "[failover]\ncold_start_after_ms = 2500"))
    site.a.start()
    eventually(lambda: site.a.get("/primary")[0] == 200)
    assert site.a.ask("status", expect=3)["reason"] == "cold-start" and blocked() == ["east", "west"]
    site.b.start()
    eventually(lambda: blocked() == ["east", "north"])


def test_a_named_peer_is_blocked_once_all_its_addresses_are(make_site):
    gateway = _lone_gateway_with_names(make_site)
    gateway.ask("block", "--peer", "192.0.2.128")
    gateway.ask("block", "--peer", "192.0.2.7")
    gateway.ask("block", "--peer", "192.0.2.8", "--peer-port", 2905)
    assert {peer["state"] for peer in _peers(gateway).values()} == {"down"}
    gateway.ask("block", "--peer", "192.0.2.8")
    assert [name for name, peer in _peers(gateway).items() if peer["state"] == "blocked"] == ["north"]


_EAVESDROPPER = """
import socket, struct
tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
print(flush=True)
with open("overheard", "wb", buffering=0) as overheard:
    while frame := tap.recv(1 << 17):
        if 7410 in struct.unpack("!HH", frame[34:38].ljust(4)):
            overheard.write(frame)
"""


def test_the_log_is_not_on_the_link_in_clear(make_site):
    """The fact that opens an association holds the peer's name."""
    site = make_site(settings=f'[peer.a-name-to-look-for]\naddresses = ["{PEER}"]')
    site.start()
    site.b.host.start(sys.executable, "-c", _EAVESDROPPER, stdout=subprocess.PIPE).stdout.readline()
    site.start_peer([2905] * 50)
    site.await_associations(50)
    overheard = site.folder / "overheard"
    eventually(lambda: len(re.findall(b"\x17\x03\x03", overheard.read_bytes())) > 10)  # How a TLS record begins.
    assert b"a-name-to-look-for" not in overheard.read_bytes()


def _lone_gateway(site, service, management, more=""):
    """Machine a alone, with a second interface for management. The office is on both networks."""
    host = site.a.host
    site.office.shell(f"ip link add office up type veth peer name mgmt netns {host.pid}")
    host.shell(f"ip link set mgmt up; ip address add {service} dev eth0 {'nodad' * (':' in service)}")
    host.shell(f"ip address add {management} dev mgmt {'nodad' * (':' in management)}")
    site.a.config.write_text(
        f"""pair = "site"\nnode = "a"\nkey_file = "pair.key"\nstate_dir = "state"\nrun_dir = "run"
        nodes.a = {{ service = "{service}", management = "{management.split("/")[0]}" }}
        application = [{{ name = "echo" }}]\n{more}"""
    )
    site.a.start()
    eventually(lambda: site.a.host.run("hitless", "peers", site.a.config).returncode == 0)


@pytest.mark.parametrize("peers, office", [("192.0.2.{}/24", "10.9.0.{}/24"), ("fd00:1::{}/64", "fd00:9::{}/64")])
def test_the_admin_port_does_not_answer_through_the_peers_network(make_site, peers, office):
    site = make_site()
    _lone_gateway(site, peers.format(1), office.format(1))
    service, management = (each.format(1).split("/")[0] for each in (peers, office))
    flags = "nodad" * (":" in peers)
    url = f"http://{f'[{management}]' if flags else management}:7412/health"

    def answers():
        return site.office.run("curl", "-sf", "-m", 5, "--noproxy", "*", url).returncode == 0

    site.office.shell(f"ip address add {peers.format(9)} dev switch {flags}; ip route add {management} via {service}")
    assert not answers()
    eventually(lambda: "admin_refused" in (site.folder / "log").read_text())
    site.office.shell(f"ip route del {management}; ip address add {office.format(9)} dev office {flags}")
    assert answers()


@pytest.mark.skipif(os.path.exists("/proc/net/sctp"), reason="this kernel answers SCTP itself")
@pytest.mark.parametrize("network", ["192.0.2.{}/24", "fd00:1::{}/64"])
def test_a_dial_to_a_host_without_sctp_fails_at_once(make_site, network):
    site, office = make_site(), network.format(9).split("/")[0]
    site.office.shell(f"ip address add {network.format(9)} dev switch {'nodad' * (':' in network)}")
    dial = f'dial = [{{ addresses = ["{office}"], port = 2905, transport = "ip", application = "echo" }}]'
    _lone_gateway(site, network.format(1), "10.9.0.1/24", dial)
    eventually(lambda: "does not speak SCTP" in (site.folder / "log").read_text())
