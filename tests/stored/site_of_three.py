"""A pair with its arbiter, and a single gateway that dials it, all on the loopback."""

import functools
import sys
from pathlib import Path

import hitless

sys.path.append(str(Path(__file__).resolve().parents[1]))

import sites  # noqa: E402

HITLESS = sites.BIN / "hitless"
TIMEOUT_S = 20
# Each fills a block of a spool, so that a cursor can stand between two.
PAYLOADS = [f"message {number} ".encode() * 7000 for number in range(6)]

_COMMON = """
key_file = "site.key"
realtime_priority = 0
application = [{ name = "app" }]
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


until = functools.partial(sites.eventually, timeout_s=TIMEOUT_S, pause_s=0.02)


class Site(sites.Site):
    arbiter_options = "--listen", "127.0.0.7:7413", "--data", "arbiter", "--key-file", "site.key"
    keeps_logs = False

    def __init__(self, folder):
        super().__init__(folder)
        sites.add_to_loopback()
        (folder / "site.key").write_text("0123456789abcdef0123456789abcdef")
        for name, node, settings in ("a", "a", _PAIR), ("b", "b", _PAIR), ("peer", "a", _PEER):
            self.configure(name, _COMMON + settings, node=node, state_dir=name, run_dir=f"run-{name}")

    def attach(self, *names):
        pair = "stored" if names[0] in "ab" else "peer"
        return hitless.Client("app", map(self.endpoint, names), auto_commit=False, pair=pair)


def receive(client, kind, count=1):
    """Passes over events of other kinds."""
    events = []

    def has_all():
        events.extend(event for event in client.receive(timeout=0.1) if isinstance(event, kind))
        return len(events) >= count

    until(has_all)
    return events
