"""usrsctp's own example programs, and the reference peer's ASCONF, against a single gateway with the echo application."""

import json
import os
import subprocess
import time
import urllib.request
from pathlib import Path

import pytest
from wireshark import chunks_in_sound_capture

BIN = Path(os.environ["HITLESS_BIN"])
EXAMPLES = Path("/usr/lib/usrsctp")
GATEWAY, PEER, PEER_SECOND = "192.0.2.2", "192.0.2.1", "192.0.2.3"
GATEWAY_UDP_PORT, PEER_UDP_PORT = "9899", "9900"

CONFIGURATION = f"""
pair = "test"
node = "a"
key_file = "pair.key"
state_dir = "state"
run_dir = "run"
nodes.a = {{service = "{GATEWAY}", management = "127.0.0.1"}}
application = [{{name = "echo"}}]
listener = [{{port = 7, application = "echo"}}]
"""


def until(condition):
    give_up = time.monotonic() + 10
    while not condition():
        assert time.monotonic() < give_up
        time.sleep(0.02)


class Site:
    def __init__(self, folder):
        self.folder = folder
        self.processes = {}
        self.start("capture", "dumpcap", "-i", "lo", "-f", "udp", "-B", "64", "-w", "-")
        until(lambda: b"File:" in (folder / "capture.log").read_bytes())

    def start(self, name, *command):
        with open(self.folder / f"{name}.out", "w") as out, open(self.folder / f"{name}.log", "w") as log:
            process = subprocess.Popen(command, cwd=self.folder, stdin=subprocess.PIPE, stdout=out, stderr=log)
        self.processes[name] = process
        return process

    def start_gateway(self, more_configuration=""):
        (self.folder / "pair.key").write_text("0123456789abcdef")
        (self.folder / "a.toml").write_text(CONFIGURATION + more_configuration)
        self.start("gateway", BIN / "hitless", "run", "a.toml")
        self.start("echo", "env", "HITLESS_PAIR=test", BIN / "hitless-echo", "echo", "", "run/application.sock")
        until(lambda: b"serving" in self.output("echo"))

    def dial(self, server, port):
        self.start("server", EXAMPLES / server, PEER_UDP_PORT, GATEWAY_UDP_PORT)
        peer = f'addresses = ["{PEER}"], port = {port}, udp_port = {PEER_UDP_PORT}'
        self.start_gateway(f'dial = [{{{peer}, application = "echo", redial_after_ms = 100}}]')

    def output(self, name):
        return (self.folder / f"{name}.out").read_bytes()

    def counter(self, name):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        lines = direct.open("http://127.0.0.1:7412/metrics").read().decode().splitlines()
        return next(float(line.split()[-1]) for line in lines if line.startswith(f"hitless_sctp_{name}_total"))

    def paths(self):
        command = [BIN / "hitless", "associations", "--json", "--config", "a.toml"]
        listed = json.loads(subprocess.check_output(command, cwd=self.folder))
        return [(path["address"], path["state"], path["primary"]) for each in listed for path in each["paths"]]

    def chunks_up_to(self, last):
        """The capture lags, so this waits until it shows the chunk that is expected last."""
        until(lambda: last in self.chunks_so_far())
        return self.chunks_so_far()

    def chunks_so_far(self):
        return chunks_in_sound_capture(self.folder / "capture.out")


@pytest.fixture(scope="module")
def network():
    """usrsctp claims every address that it sees and shuns loopback ones, so the gateway's is only a local route."""
    commands = f"""
        link set lo up
        link add peer up type veth
        link set veth0 up
        address add {PEER}/24 dev peer
        address add {PEER_SECOND}/24 dev peer
        route add local {GATEWAY} dev lo src {PEER}
    """
    subprocess.run("ip -batch -".split(), input=commands.strip(), text=True, check=True)


@pytest.fixture
def site(network, tmp_path):
    site = Site(tmp_path)
    yield site
    for name, process in site.processes.items():
        process.kill()
        process.wait()
        print(name, (tmp_path / f"{name}.log").read_text())


def test_client_gets_its_lines_back_and_closes_gracefully(site):
    site.start_gateway()
    client = site.start("client", EXAMPLES / "client", GATEWAY, "7", "0", PEER_UDP_PORT, GATEWAY_UDP_PORT)
    lines = b"".join(b"line %d\n" % number for number in range(100))
    client.stdin.write(lines)
    client.stdin.flush()
    until(lambda: lines in site.output("client"))
    client.stdin.close()
    until(lambda: site.counter("associations_shut_down") == 1)
    assert "ABORT" not in site.chunks_up_to("SHUTDOWN COMPLETE")


def test_gateway_dials_the_daytime_server_again_and_again(site):
    site.dial("daytime_server", port=13)
    until(lambda: site.counter("messages_received") >= 3)
    assert {"INIT", "COOKIE ECHO"} <= site.chunks_up_to("DATA")


def test_peer_adds_prefers_and_removes_an_address(site):
    site.start_gateway()
    (site.folder / "table").write_text(f"0 5000 7 {GATEWAY} dial\n")
    ports = ["--udp-port", PEER_UDP_PORT, "--remote-udp-port", GATEWAY_UDP_PORT]
    files = ["--associations", "table", "--record", "record"]
    peer = site.start("peer", BIN / "hitless-peer", "--address", PEER, "--asconf", "on", *ports, *files)

    def expect(command, *paths):
        peer.stdin.write(f"{command}\n".encode())
        peer.stdin.flush()
        until(lambda: site.paths() == list(paths))

    expect("open", (PEER, "active", True))
    expect(f"add-address {PEER_SECOND}", (PEER, "active", True), (PEER_SECOND, "active", False))
    expect(f"ask-primary {PEER_SECOND}", (PEER, "active", False), (PEER_SECOND, "active", True))
    expect(f"remove-address {PEER_SECOND}", (PEER, "active", True))
    assert "ERROR" not in site.chunks_up_to("ASCONF ACK")
