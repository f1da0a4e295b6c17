"""A pair with its arbiter, and a single gateway that dials it, all on the loopback."""

import json
import os
import subprocess
import time
from pathlib import Path

import hitless

HITLESS = Path(os.environ["HITLESS_BIN"]) / "hitless"
TIMEOUT_S = 20
# Each fills a block of a spool, so that a cursor can stand between two.
PAYLOADS = [f"message {number} ".encode() * 7000 for number in range(6)]

_COMMON = """
node = "{node}"
key_file = "site.key"
state_dir = "{name}"
run_dir = "run-{name}"
realtime_priority = 0
application = [{{ name = "app" }}]
"""
_PAIR = """
pair = "stored"
nodes.a = { service = "127.0.0.1/8", link = "127.0.0.3", management = "127.0.0.5" }
nodes.b = { service = "127.0.0.2/8", link = "127.0.0.4", management = "127.0.0.6" }
arbiter.endpoints = ["127.0.0.7:7413"]
listener = [{ port = 7, application = "app" }]
wal.always = true
failover = { suspect_after_ms = 100, cold_start_after_ms = 2500 }
"""
_PEER = """
pair = "peer"
nodes.a = { service = "127.0.0.9/8", management = "127.0.0.9" }
dial = [{ addresses = ["127.0.0.1"], port = 7, application = "app", redial_after_ms = 50 }]
"""


def until(condition):
    deadline = time.monotonic() + TIMEOUT_S
    while not (result := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.02)
    return result


class Site:
    def __init__(self, folder):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self.folder = folder
        self._processes = {}
        (folder / "site.key").write_text("0123456789abcdef0123456789abcdef")
        for name, node, settings in ("a", "a", _PAIR), ("b", "b", _PAIR), ("peer", "a", _PEER):
            (folder / f"{name}.toml").write_text(_COMMON.format(name=name, node=node) + settings)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill(*self._processes)

    def start(self, *names):
        for name in names:
            arbiter = ["arbiter", "--listen", "127.0.0.7:7413", "--data", "arbiter", "--key-file", "site.key"]
            arguments = arbiter if name == "arbiter" else ["run", f"{name}.toml"]
            self._processes[name] = subprocess.Popen([HITLESS, *arguments], cwd=self.folder)

    def kill(self, *names):
        for name in names:
            self._processes[name].kill()
            self._processes[name].wait()

    def ask(self, name, *command):
        command = [HITLESS, *command, "--json", "--config", f"{name}.toml"]
        return json.loads(subprocess.run(command, cwd=self.folder, capture_output=True).stdout or "{}")

    def process_id(self, name):
        return self._processes[name].pid

    def attach(self, *names):
        sockets = [self.folder / f"run-{name}/application.sock" for name in names]
        return hitless.Client("app", sockets, auto_commit=False, pair="stored" if names[0] in "ab" else "peer")


def receive(client, kind, count=1):
    """Passes over events of other kinds."""
    events = []

    def has_all():
        events.extend(event for event in client.receive(timeout=0.1) if isinstance(event, kind))
        return len(events) >= count

    until(has_all)
    return events
