#!/usr/bin/python3
"""usage: sweep.py CHECKOUT single|gateway|arbiter calls|sectors|blocks

A site dies with SACKed messages in a spool and in the WAL. It is started again from those files, once for every fault.
With `calls`, each of the victim's calls on its files fails in turn. With `sectors`, each of its sectors is zeroed.
With `blocks`, each of its blocks of 4 KiB is filled with noise.
The application must get every message."""

import os
import random
import shutil
import sys
from pathlib import Path

from site_kit import Peer, Site, drain, main, need, payloads, sh

VICTIM, FAULTS = sys.argv[2:4]
NODES = "a" if VICTIM == "single" else "ab"
PROCESSES = [*NODES, "arbiter"] if len(NODES) > 1 else ["a"]
PROCESS, FOLDER = ("arbiter", "arbiter") if VICTIM == "arbiter" else ("a", "disk-a/state")
FOLDERS = ["arbiter"] + [name for node in NODES for name in (f"disk-{node}/state", f"run-{node}")]
PEERS, EACH, SECTOR = 4, 12, 4096 if FAULTS == "blocks" else 512
spoilt = random.Random(1).randbytes if FAULTS == "blocks" else bytes


def send(generation):
    sacked = set()
    for number in range(PEERS):
        peer = Peer(5000 + PEERS * generation + number)
        for message in range(EACH):
            peer.send(b"%d %d " % (peer.port, message) + b"." * 200)
            need("a SACK", peer.idle)
        peer.state = "ended"
        sacked |= set(peer.sacked)
    return sacked


def prepare():
    site = Site(
        NODES, disk_mb=200, extra="[failover]\nsuspect_after_ms = 200\ncold_start_after_ms = 3000" * (len(NODES) > 1)
    )
    site.up()
    sacked = send(0)
    site.power_cut(*NODES)
    site.start("a")
    need("a cold start", site.primary)
    site.start(*NODES[1:])
    need(
        "the spools",
        lambda: all(len(list(Path().glob(f"disk-{node}/state/spool/*.spool"))) == len(NODES) for node in NODES),
    )
    need("protection", lambda: len(NODES) == 1 or site.protected())
    sacked |= send(1)
    site.kill(*PROCESSES)
    for number, folder in enumerate(FOLDERS):
        sh(f"cp -a {folder} saved-{number}")
    return site, sacked


def restore():
    for number, folder in enumerate(FOLDERS):
        shutil.rmtree(folder)
        sh(f"cp -a --sparse=never saved-{number} {folder}")
    sh("rm -f *.log")


def recover(site, sacked):
    """Returns what is missing, and whether the application was told. A process that exits is started again."""

    def is_told(events):
        return any(getattr(event, "damaged", False) or type(event).__name__ == "SpoolDamaged" for event in events)

    def is_done(events):
        for name in PROCESSES:
            if site.processes[name].poll() is not None:
                if name == "arbiter" and FAULTS != "calls":
                    sh("rm -f arbiter/*")  # as the runbook says
                site.start(name)
        return sacked <= set(payloads(events))

    site.start(*PROCESSES)
    site.prefix.clear()
    with site.client() as client:
        events = drain(client, 20, is_done)
    site.kill(*PROCESSES)
    return sacked - set(payloads(events)), is_told(events)


def failed_calls(site):
    sh(f"g++ -std=c++20 -shared -fPIC -o failing.so {Path(sys.argv[0]).with_name('failing_call.cc')}")
    for number in range(1, 10_000):
        site.prefix[PROCESS] = [
            "env",
            f"LD_PRELOAD={site.folder}/failing.so",
            f"FAIL_UNDER={site.folder}/{FOLDER}",
            f"FAIL_CALL={number}",
        ]
        yield f"call {number}"
        if "injected: " not in Path(f"{PROCESS}.last").read_text():
            return


def bad_sectors(_):
    for path in sorted(path for path in Path(FOLDER).rglob("*") if path.is_file()):
        restore()
        data = path.read_bytes()
        for at in range(0, len(data), SECTOR):
            if any(data[at : at + SECTOR]):
                with path.open("r+b") as file:
                    os.pwrite(file.fileno(), spoilt(len(data[at : at + SECTOR])), at)
                yield f"{path} at {at}"


def script():
    site, sacked = prepare()
    cases = failures = most = 0
    for fault in (failed_calls if FAULTS == "calls" else bad_sectors)(site):
        missing, told = recover(site, sacked)
        cases, most = cases + 1, max(most, len(missing))
        if missing:
            failures += 1
            print(
                f"{fault}: {len(missing)} are missing; told: {told}", *site.log(PROCESS).splitlines()[:12], sep="\n  "
            )
        last_log = site.log(PROCESS)
        restore()
        Path(f"{PROCESS}.last").write_text(last_log)
    print(f"{failures} of {cases} faults broke the promise. At most {most} of {len(sacked)} messages were missing.")
    return failures > 0


main(script, limit=3600)
