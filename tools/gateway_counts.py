"""Reads the counters of a running drill's gateways, and shows their rates."""

import contextlib
import re
import socket
import time
import tomllib
from pathlib import Path

# By the short names that are shown. Each is in thousands a second.
_SHOWN = {
    "in": "sctp_messages_received",
    "out": "sctp_messages_sent",
    "p-in": "packets_received",
    "p-out": "packets_sent",
    "dup": "sctp_duplicate_chunks",
    "refused": "sctp_refused_chunks",
    "resent": "sctp_retransmitted_chunks",
    "deferred": "packets_deferred",
    "shed": "packets_shed",
    "relayed": "packets_relayed",
    "commits": "mailbox_commits",
    "batches": "link_batches",
}
_SERIES = re.compile(r"^hitless_(\w+?)(?:_total)?\{.*\} (\S+)$", re.MULTILINE)


def scrape(gateway: int) -> dict[str, float]:
    """The metrics of that process, and the `time`. It costs the loop a census, so it disturbs a little."""
    with contextlib.suppress(OSError, ValueError), socket.socket(socket.AF_UNIX) as admin:
        command = Path(f"/proc/{gateway}/cmdline").read_text().split("\0")
        root = f"/proc/{gateway}/root"
        config = tomllib.loads(Path(root + command[command.index("--config") + 1]).read_text())
        admin.settimeout(3)
        admin.connect(f"{root}{config['run_dir']}/admin.sock")
        asked_at = time.monotonic()
        admin.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
        return {name: float(value) for name, value in _SERIES.findall(admin.makefile().read())} | {"time": asked_at}
    return {}


def rates(before: dict[str, float], after: dict[str, float]) -> str:
    """Those that are not next to nothing, and how long output waited in the gate on average."""
    grown = {name: after[name] - before[name] for name in before.keys() & after.keys()}
    if "link_bytes" not in grown:
        return "no counts"
    thousands = {short: grown[name] / grown["time"] / 1000 for short, name in _SHOWN.items()}
    text = " ".join(f"{short} {rate:.3g}" for short, rate in thousands.items() if rate >= 0.05)
    if turns := grown["commit_seconds_count"]:
        text += f" link {grown['link_bytes'] / grown['time'] / 1e6:.0f}MB/s"
        text += f" gate {1000 * grown['commit_seconds_sum'] / turns:.1f}ms"
    return text
