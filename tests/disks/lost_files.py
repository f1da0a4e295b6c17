#!/usr/bin/python3
"""usage: lost_files.py CHECKOUT single|pair|lone

A site loses power with SACKed messages in a spool and in the WAL. It is started again from those files, once for each
file of one gateway and each harm: the file is missing, empty or cut short, as a check of the file system may leave it.
Nothing may be lost that the other disk has, and the application must be told of any other loss.
With `lone`, the mate had lost power before the WAL's messages came."""

import os
import shutil
import sys
from pathlib import Path
from typing import Any, Callable, Iterator

from site_kit import Peer, Site, drain, main, need, payloads, sh

KIND = sys.argv[2]
NODES = "a" if KIND == "single" else "ab"
PROCESSES = ["a"] if KIND == "single" else ["arbiter", "a", "b"]
FOLDERS = ["arbiter"] + [f"disk-{node}/state" for node in NODES]
QUICK_COLD_START = "poll_ms = 100\ntimeout_ms = 200\n"
HARMS: dict[str, Callable[[Path], None]] = {
    "missing": Path.unlink,
    "empty": lambda path: os.truncate(path, 0),
    "cut short": lambda path: os.truncate(path, min(path.stat().st_size // 2, 100_000)),
}


def send(port: int, count: int) -> set[bytes]:
    peers = [Peer(port + number) for number in range(4)]
    for peer in peers:
        for number in range(count):
            peer.send(b"%d %d " % (peer.port, number) + b"." * 4000)
    need("the SACKs", lambda: all(peer.idle() for peer in peers), 90)
    for peer in peers:
        peer.state = "ended"
    return {payload for peer in peers for payload in peer.sacked}


def has_saved_its_spools(site: Site, node: str) -> bool:
    return any(Path(f"disk-{node}/state/spool").glob("*.spool")) and (KIND == "single" or site.protected())


def prepare() -> tuple[Site, str, set[bytes], set[bytes]]:
    """Returns the victim, all that was SACKed, and the part of that which the other disk has."""
    site = Site(NODES, extra="[failover]\nsuspect_after_ms = 200" * (KIND != "single"))
    for config in map(Path, (f"{node}.toml" for node in NODES)):
        config.write_text(config.read_text().replace("[arbiter]\n", "[arbiter]\n" + QUICK_COLD_START))
    site.up()
    spooled = send(5000, 10)
    site.power_cut(*NODES)
    site.up()
    need("the spools", lambda: all(has_saved_its_spools(site, node) for node in NODES))
    victim = site.primary()
    mate = NODES.replace(victim, "")
    if KIND == "lone":
        site.power_cut(mate)
        need("a lone primary", lambda: site.status(victim).get("standby", 1) is None)
    in_wal = send(5010, 300)  # more than one file holds
    need("the second disk", lambda: KIND != "pair" or holds_the_last(mate))
    site.power_cut(*(NODES if KIND == "pair" else victim))
    site.kill(*set(PROCESSES) - set(NODES))
    for number, folder in enumerate(FOLDERS):
        sh(f"cp -a {folder} saved-{number}")
    return site, victim, spooled | in_wal, {"single": set(), "lone": spooled, "pair": spooled | in_wal}[KIND]


def holds_the_last(node: str) -> bool:
    """Whether its WAL has the filling of every message."""
    return sum(path.read_bytes().count(b".") for path in wal_files(node)) >= 4 * 300 * 4000


def wal_files(node: str) -> list[Path]:
    return sorted(Path(f"disk-{node}/state").glob("*.wal"))


def victims(node: str) -> Iterator[Path]:
    """Every file, but only one of the WAL's stock."""
    stock = [path for path in wal_files(node) if path.read_bytes()[:8] == bytes(8)]
    yield from sorted(
        path for path in Path(f"disk-{node}/state").rglob("*") if path.is_file() and path not in stock[1:]
    )


def restore() -> None:
    for number, folder in enumerate(FOLDERS):
        shutil.rmtree(folder)
        sh(f"cp -a saved-{number} {folder}")
    sh("rm -rf *.log run-?")


def is_told(events: list[Any]) -> bool:
    return any(getattr(event, "damaged", False) or type(event).__name__ == "SpoolDamaged" for event in events)


def recover(site: Site, sacked: set[bytes], elsewhere: set[bytes]) -> tuple[set[bytes], bool]:
    """Returns what is missing, and whether the application was told."""

    def is_done(events: list[Any]) -> bool:
        return (elsewhere if is_told(events) else sacked) <= set(payloads(events))

    site.start(*PROCESSES)
    with site.client() as client:
        events = drain(client, 30, is_done)
        events += drain(client, 0.5, lambda more: sacked <= set(payloads(events + more)))
    site.kill(*PROCESSES)
    return sacked - set(payloads(events)), is_told(events)


def script() -> bool:
    site, victim, sacked, elsewhere = prepare()
    files = list(victims(victim))
    assert sum(b"5010 " in path.read_bytes() for path in files if path.suffix == ".wal") > 1
    missing, told = recover(site, sacked, elsewhere)
    print(f"no harm: {len(missing)} of {len(sacked)} are missing; told: {told}")
    failures = int(bool(missing) or told)
    for path in files:
        for name, harm in HARMS.items():
            restore()
            harm(path)
            missing, told = recover(site, sacked, elsewhere)
            is_wrong = bool(missing & elsewhere) or (bool(missing) and not told)
            print(f"{path} {name}: {len(missing)} are missing; told: {told}", "WRONG" * is_wrong)
            if is_wrong:
                failures += 1
                print(*site.log(victim).splitlines()[:20], sep="\n")
    return failures > 0


main(script, limit=560)
