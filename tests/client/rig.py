"""Two single gateways on the loopback: `near` listens for the application under test, and `far` dials it."""

import os
import secrets
import subprocess
import time
from pathlib import Path

import hitless

BIN = Path(os.environ["HITLESS_BIN"])
TIMEOUT_S = 20

_CONFIGURATION = """
pair = "{name}"
node = "a"
key_file = "app.key"
state_dir = "{name}-state"
run_dir = "{name}"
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
    def __init__(self, folder, name, address, settings, application=""):
        self.address = address
        self.socket = folder / name / "application.sock"
        self._configuration = folder / f"{name}.toml"
        self._configuration.write_text(
            _CONFIGURATION.format(name=name, address=address, settings=settings, application=application)
        )
        self.start()

    def start(self):
        self._process = subprocess.Popen([BIN / "hitless", "run", "--config", self._configuration])

    def reload(self):
        subprocess.run([BIN / "hitless", "reload", "--config", self._configuration], check=True)

    def edit(self, before, after):
        self._configuration.write_text(self._configuration.read_text().replace(before, after))

    def signal(self, number):
        self._process.send_signal(number)

    def stop(self):
        self._process.terminate()
        return self._process.wait(TIMEOUT_S)

    def kill(self):
        self._process.kill()
        self._process.wait()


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
