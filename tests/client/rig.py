"""Two single gateways on the loopback: `near` listens for the application under test, and `far` dials it."""

import secrets
import signal
import subprocess
import sys
import time
from pathlib import Path

import hitless

sys.path.append(str(Path(__file__).resolve().parents[1]))

import sites

BIN = sites.BIN
TIMEOUT_S = 20

_CONFIGURATION = """
pair = "{name}"
key_file = "app.key"
realtime_priority = 0
nodes.a = {{ service = "{address}/8", management = "{address}" }}
application = [{{ name = "app", {application} key_file = "app.key" }}]
application_tls = {{ certificate_file = "gateway.pem", private_key_file = "gateway.key.pem", ca_file = "authority.pem" }}
{settings}
"""


def make_credentials(folder):
    def issue(name, subject, *more):
        key = ["-newkey", "ed25519", "-nodes", "-keyout", f"{name}.key.pem"]
        command = ["openssl", "req", "-x509", *key, "-out", f"{name}.pem", "-subj", f"/CN={subject}", *more]
        subprocess.run(command, cwd=folder, check=True, capture_output=True)

    signed = "-CA", "authority.pem", "-CAkey", "authority.key.pem"
    issue("authority", "authority")
    issue("gateway", "gateway", *signed, "-addext", "subjectAltName=IP:127.0.0.1")
    issue("app", "app", *signed)
    issue("stranger", "app")
    for name in ("app", "wrong"):
        (folder / f"{name}.key").write_text(secrets.token_hex(32) + "\n")


class Gateway:
    """A site with a single gateway."""

    def __init__(self, folder, name, address, settings, application=""):
        self._site, self._name = sites.Site(folder), name
        self._site.keeps_logs, self._site.timeout_s = False, TIMEOUT_S
        settings = _CONFIGURATION.format(name=name, address=address, settings=settings, application=application)
        self._site.configure(name, settings, node="a", state_dir=f"{name}-state", run_dir=name)
        self.address, self.socket = address, self._site.endpoint(name)
        self.start()

    def start(self):
        self._site.start(self._name)

    def reload(self):
        self._site.run(self._name, "reload", check=True)

    def edit(self, before, after):
        file = self._site.folder / f"{self._name}.toml"
        file.write_text(file.read_text().replace(before, after))

    def signal(self, number):
        self._site.processes[self._name].send_signal(number)

    def stop(self):
        return self._site.kill(self._name, number=signal.SIGTERM)[0]

    def kill(self):
        self._site.kill(self._name)


class Listener:
    """Hands out a client's events one at a time."""

    def __init__(self, client):
        self.client = client
        self._waiting = []

    def next(self, kind):
        """Passes over events of other kinds."""
        deadline = time.monotonic() + TIMEOUT_S
        while time.monotonic() < deadline:
            self._waiting = self._waiting or list(self.client.receive(timeout=1))
            if self._waiting and isinstance(event := self._waiting.pop(0), kind):
                return event
        raise TimeoutError(f"no {kind.__name__}")

    def send(self, payload, association=None, **attributes):
        self.client.send(hitless.Message(association or self.association, payload, **attributes), TIMEOUT_S)
