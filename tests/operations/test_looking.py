"""status, associations, history, capture and the monitoring endpoints."""

import json
import os
import re
import signal
import struct
import subprocess

from rig import PEER, await_protection, eventually

TUNED_LISTENER = """
[group.tuned]
peer_failover_ms = 700
[[listener]]
port = 3868
application = "echo"
group = "tuned"
"""


def metrics_of(gateway):
    """Each series by its name and own labels."""
    status, text = gateway.get("/metrics")
    assert status == 200
    text = re.sub(r'(node|pair)="[^"]*",?', "", text).replace("{}", "")
    return {name: float(value) for name, value in re.findall(r"^(hitless\S+) (\S+)$", text, re.MULTILINE)}


def sctp_ports_in(capture):
    """The source and destination of each packet, which is SCTP over UDP, IPv4 and Ethernet."""
    rest = capture.read_bytes()[24:]
    while rest:
        (size,) = struct.unpack_from("=I", rest, 8)
        yield struct.unpack_from("!HH", rest, 16 + 14 + 20 + 8)
        rest = rest[16 + size :]


def test_a_pair_with_exposed_associations_is_not_called_protected_in_json(make_site):
    site = make_site()
    site.start()
    site.start_peer([2905], "--asconf", "off")
    site.await_associations(1)
    status = eventually(lambda: (now := site.a.status())["verdict"] == "partly-protected" and now)
    assert not status["protected"], "it is called protected"


def test_status_promises_no_short_stall_once_there_is_no_standby(make_site):
    site = make_site()
    site.start()
    site.start_peer([2905], "--asconf", "off")
    site.await_associations(1)
    eventually(lambda: "if lost" in site.a.text("status"))
    site.b.kill()
    eventually(lambda: (now := site.a.status())["standby"] is None and now["role"] == "primary")
    assert "if lost" not in site.a.text("status")


def test_drain_names_no_stall_if_no_peer_would_have_one(site):
    assert site.b.text("drain").strip() == "Node b may be stopped."


def test_either_machine_tells_which_associations_are_exposed_and_the_remedy(make_site):
    site = make_site(settings=TUNED_LISTENER)
    site.start()
    site.start_peer([2905] * 100 + [3868] * 50, "--asconf", "off")  # more than one page
    site.await_associations(150)

    eventually(lambda: site.b.status()["failover_method"]["by_method"]["peer-timers"] == 50)
    failover_method = site.b.status()["failover_method"]
    assert (failover_method["exposed"], failover_method["unprobed"], failover_method["if_lost"]["a"]["exposed"]) == (
        100,
        0,
        100,
    )
    assert re.search(r"EXPOSED +100: turn on steering.adoption", site.a.text("status"))
    assert "PARTLY PROTECTED: 100 associations are EXPOSED" in site.a.text("status").splitlines()[0]
    assert metrics_of(site.a)["hitless_exposed_associations"] == 100

    exposed = site.b.ask("associations", "--exposed")
    assert {each["peer_port"] for each in exposed} == set(range(10000, 10100))
    assert len(site.b.ask("associations", "--group", "tuned", "--peer", "192.0.2.0/24")) == 50
    assert site.b.ask("associations", "--peer", "192.0.2.99") == []
    assert re.search(rf"2905-10007/udp +192\.0\.2\.\d +{PEER} +active", site.a.text("associations", "--port", 10007))
    site.a.ask("associations", "--peer", "nowhere", expect=2)


def test_status_endpoints_and_history_follow_a_switchover_and_a_takeover(site):
    def answers(gateway):
        return [gateway.get(path)[0] for path in ("/primary", "/standby", "/health")]

    assert (answers(site.a), answers(site.b)) == ([200, 503, 200], [503, 200, 200])
    watch = site.a.host.start("hitless", "status", site.a.config, "--watch", "--json", stdout=subprocess.PIPE)
    assert json.loads(watch.stdout.readline())["role"] == "primary"

    assert site.b.ask("switchover")["primary"] == "b"
    await_protection(site.a, site.b)
    assert (answers(site.a), answers(site.b)) == ([503, 200, 200], [200, 503, 200])
    eventually(lambda: json.loads(watch.stdout.readline())["role"] == "standby")

    site.b.kill()
    eventually(lambda: answers(site.a) == [200, 503, 200])
    assert site.a.ask("status", expect=3)["mate"] is None
    assert "UNPROTECTED" in site.a.text("status")
    site.b.ask("status", expect=1)
    assert site.a.ask("switchover", expect=1)["result"] == "refused"

    metrics = metrics_of(site.a)
    assert metrics['hitless_role{role="primary"}'] == 1
    assert metrics["hitless_protected"] == 0
    assert metrics["hitless_epoch"] == 3
    assert metrics["hitless_takeover_seconds_count"] == 1
    history = [(each["primary"], each["reason"], each["inherited"]) for each in site.b.ask("history")]
    assert history == [("a", "first-start", False), ("b", "switchover", True), ("a", "takeover", True)]


def test_capture_has_both_directions_of_the_chosen_association_and_no_other(site):
    site.start_peer([2905] * 3)
    chosen = next(each for each in site.await_associations(3) if each["peer_port"] == 10001)
    capture = site.folder / "one.pcap"
    assert site.a.ask("capture", "--id", chosen["id"], "--write", capture, "--packets", 4)["packets"] == 4
    assert set(sctp_ports_in(capture)) == {(10001, 2905), (2905, 10001)}
    assert capture.stat().st_mode & 0o077 == 0

    capture.chmod(0o644)
    site.b.ask("capture", "--write", capture, "--seconds", 1)
    assert {10000, 10001, 10002} <= {source for source, _ in sctp_ports_in(capture)}
    assert capture.stat().st_mode & 0o077 == 0
    site.a.ask("capture", "--port", 1, "--write", capture, expect=1)


def test_capture_merges_the_other_machines_packets(site):
    capture, enter_b = site.folder / "both.pcap", " ".join(site.b.host.enter)
    words = ("capture", site.a.config, "--peer", PEER, "--write", capture, "--mate")
    assert "gives no packets" in site.a.host.ask(*words, "false", expect=None)["error"]
    command = site.a.host.start(
        "hitless", *words, f"{enter_b} env HITLESS_CONFIG={site.b.config} hitless", stderr=subprocess.PIPE
    )
    assert [command.stderr.readline()[:9] for _ in "ab"] == ["Capturing"] * 2
    site.start_peer_with("0 10000 2905 192.0.2.1 dial\n1 10001 2905 192.0.2.2 dial\n")
    site.await_associations(2)
    command.terminate()
    assert command.wait() == 0
    inits, rest = set(), capture.read_bytes()[24:]
    while rest:
        (size,) = struct.unpack_from("=I", rest, 8)
        inits |= {rest[16 + 14 + 19]} if rest[16 + 14 + 20 + 8 + 12] == 1 else set()
        rest = rest[16 + size :]
    assert inits == {1, 2}  # The last bytes of their destinations.


def test_a_long_listing_does_not_abort_when_its_reader_has_gone(site):
    site.start_peer([2905] * 40)
    site.await_associations(40, probed=False)
    reader, writer = os.pipe()
    os.close(reader)
    command = site.a.host.start("hitless", "associations", site.a.config, stdout=writer)
    os.close(writer)
    assert command.wait() != -signal.SIGABRT
