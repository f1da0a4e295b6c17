"""The rules and the dashboard are tested on what a real pair exports, so a renamed metric cannot silence them."""

import contextlib
import os
import re
import subprocess
import time
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

import pytest

_MANAGEMENT = {"a": "127.0.3.1", "b": "127.0.3.2"}
_CONFIGURATION = """
pair = "site"
node = "{node}"
key_file = "pair.key"
state_dir = "{node}"
run_dir = "{node}"
realtime_priority = 0
failover.suspect_after_ms = 5000
nodes.a = {{ service = "127.0.1.1/8", link = "127.0.2.1", management = "127.0.3.1" }}
nodes.b = {{ service = "127.0.1.2/8", link = "127.0.2.2", management = "127.0.3.2" }}
arbiter.endpoints = ["127.0.3.3:7413"]
application = [{{ name = "echo" }}]
application_tls = {{ ca_file = "tls.pem", certificate_file = "tls.pem", private_key_file = "tls.key" }}
peer.east.addresses = ["127.0.4.1"]
listener = [{{ port = 2905, application = "echo" }}, {{ port = 3868, pool = "servers" }}]
pool.servers.backends = ["127.0.5.1:3868"]
"""


@pytest.fixture(scope="session")
def scrapes(tmp_path_factory):
    """The /metrics of each node of an idle, protected pair, in which `a` is primary."""
    folder = tmp_path_factory.mktemp("pair")
    programs = Path(os.environ["HITLESS_BIN"])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    (folder / "pair.key").write_text("pair site\n" + os.urandom(16).hex())
    certify = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=site -keyout tls.key -out tls.pem"
    subprocess.run(certify.split(), cwd=folder, check=True, capture_output=True)
    for node in _MANAGEMENT:
        (folder / f"{node}.toml").write_text(_CONFIGURATION.format(node=node))
    (folder / "a").mkdir()
    (folder / "a/begin-alone").touch()

    with contextlib.ExitStack() as running:

        def start(program, arguments):
            process = running.enter_context(subprocess.Popen([programs / program, *arguments.split()], cwd=folder))
            running.callback(process.kill)

        start("hitless", "arbiter --listen 127.0.3.3:7413 --data arbiter --key-file pair.key")
        start("hitless", "run --config a.toml")
        os.environ["HITLESS_PAIR"] = "site"
        start("hitless-echo", "echo pair.key a/application.sock b/application.sock")
        _scrape_when("a", "hitless_application_attached", label='application="echo"')
        _scrape_when("a", "hitless_backend_serving")
        start("hitless", "run --config b.toml")
        return {node: _on_an_idle_host(_scrape_when(node, "hitless_redundant")) for node in ("b", "a")}


def _on_an_idle_host(scrape):
    """Other tests may fill the cores, which a gateway rightly reports. And nothing runs at the backend's address."""
    sound = ("hitless_spare_capacity_ratio", "hitless_backend_healthy", "hitless_pool_accepts")
    for gauge, value in {"hitless_starved": 0, **dict.fromkeys(sound, 1)}.items():
        scrape = re.sub(rf"^({gauge}{{.*}}) .*", rf"\1 {value}", scrape, flags=re.MULTILINE)
    return scrape


def _scrape_when(node, gauge, label=""):
    text = ""
    for _ in range(600):
        with contextlib.suppress(OSError):
            text = build_opener(ProxyHandler({})).open(f"http://{_MANAGEMENT[node]}:7412/metrics").read().decode()
        if any(line.startswith(gauge) and label in line and line.endswith(" 1") for line in text.splitlines()):
            return text
        time.sleep(0.05)
    pytest.fail(f"{gauge} did not become 1 on {node}:\n{text}")
