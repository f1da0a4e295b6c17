"""Runs examples/relay.cc as four workers behind a pair, and kills workers and gateways while requests are open.

    HITLESS_BIN=$PWD/build/bin python3 tests/operations/relay_trial.py [--rate REQUESTS_PER_SECOND] [--open COUNT]

The clients and servers are tests/client/relay_load.cc, on a third gateway. A request is two messages each way.
"""

import argparse
import json
import random
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from rig import BIN, PEER, Site, await_protection, eventually

_WORKERS = 4
_SERVERS = 8
_SERVER_PORT = 3868
_FAR = f"""
pair = "far"
node = "a"
key_file = "site/application/echo.key"
state_dir = "far-state"
run_dir = "far"
io_threads = 1
wal.always = false
nodes.a = {{ service = "{PEER}/24", management = "127.0.0.1" }}
application = [{{ name = "load" }}]
permit = [{{ application = "load" }}]
"""


def _start_worker(site: Any) -> Any:
    key_and_endpoints = "site/application/echo.key", "203.0.113.1", "203.0.113.2"
    return site.office.start("hitless-relay", _SERVER_PORT, "echo", *key_and_endpoints)


def _primary(site: Any) -> Any:
    await_protection(site.a, site.b)
    return next(each for each in (site.a, site.b) if each.status()["role"] == "primary")


def _table_entries(site: Any) -> int:
    return int(_primary(site).status()["applications"][0]["table_entries"])


def _strike(site: Any, workers: list[Any], load: Any, dice: random.Random, pause: float) -> int:
    """Returns the fewest entries that the table had between the faults."""
    fewest = _table_entries(site)
    for killed_workers, killed_gateways in (1, 0), (0, 1), (2, 1), (_WORKERS, 0), (1, 2):
        primary = _primary(site)
        gateways = [primary, site.b if primary is site.a else site.a][:killed_gateways]
        victims = dice.sample(range(_WORKERS), killed_workers)
        print(file=load.stdin, flush=True)
        for victim in [workers[index] for index in victims] + gateways:
            victim.kill()
        time.sleep(dice.uniform(0, 0.3))
        for gateway in gateways:
            gateway.start()
        for index in victims:
            workers[index] = _start_worker(site)
        time.sleep(pause)
        fewest = min(fewest, _table_entries(site))
    return fewest


def run(site: Any, clients: int, rate: int, held: int, seed: int, pause: float) -> dict[str, float]:
    site.start_arbiter()
    for gateway in site.a, site.b:
        gateway.append(f'[[listener]]\nport = {_SERVER_PORT}\napplication = "echo"')
        gateway.start()
    await_protection(site.a, site.b)
    workers = [_start_worker(site) for _ in range(_WORKERS)]
    (site.folder / "far.toml").write_text(_FAR)
    far = site._add_host("far", PEER)
    far.start("hitless", "run", "far.toml")
    eventually(lambda: _primary(site).status()["applications"][0]["attached"])
    arguments = site.folder / "far/application.sock", clients, _SERVERS, rate, held, seed
    load = far.start(BIN.parent / "test-bin/relay_load", *arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert load.stdout.readline() == "holding\n"
    fewest = _strike(site, workers, load, random.Random(seed), pause)
    findings: dict[str, float] = json.loads(load.communicate()[0])
    return findings | {"fewest_open": fewest - _SERVERS, "left_open": _table_entries(site) - _SERVERS}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in ("clients", 2000), ("rate", 15_000), ("open", 200_000), ("seed", 1):
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        site = Site(Path(folder), steering="adoption")
        try:
            print(json.dumps(run(site, arguments.clients, arguments.rate, arguments.open, arguments.seed, pause=3)))
        finally:
            site.close()


if __name__ == "__main__":
    main()
