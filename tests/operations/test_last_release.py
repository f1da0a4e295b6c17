"""What the last release's programs meet in an upgrade. HITLESS_EARLIER is as in test_upgrades.py."""

import struct
import sys
import time
from pathlib import Path

import pytest
from commands import Operator
from rig import BIN, eventually, is_redundant
from test_fleet import Fleet
from test_upgrades import EARLIER, _install

# It says what a library of 2.0.1 says, to both machines, and dials again a second after a refusal.
OLD_LIBRARY = """
import socket, sys, threading, time

def attend(path, hello, ping):
    while True:
        try:
            with socket.socket(socket.AF_UNIX) as gateway:
                gateway.connect(path)
                gateway.sendall(hello)
                while answer := gateway.recv(1 << 16):
                    if b"older than 3.0.0" in answer:
                        open("refused", "w").close()
                    gateway.sendall(ping)
        except OSError:
            pass
        time.sleep(1)

for path in sys.argv[3:]:
    threading.Thread(target=attend, args=[path, *map(bytes.fromhex, sys.argv[1:3])]).start()
"""


def _frame(kind: int, fields: bytes) -> str:
    return (struct.pack("<IB", 1 + len(fields), kind) + fields).hex()


@pytest.mark.parametrize("earlier", EARLIER)
def test_a_roll_stops_before_it_would_lock_out_an_older_library(make_site, earlier):
    site = make_site()
    operator = Operator(site, earlier)
    site.start_application("echo", "site/application/echo.key")
    hello, ping = _frame(1, b"HTLS" + struct.pack("<HI4sB", 2, 4, b"echo", 2)), _frame(2, bytes(17))
    sockets = [f"site/{node}/run/application.sock" for node in "ab"]
    library = site.office.start(sys.executable, "-c", OLD_LIBRARY, hello, ping, *sockets)
    eventually(lambda: site.a.status()["applications"][0]["connections"] == 2)
    assert operator.primary() == "a"

    site.b.process.terminate()
    site.b.process.wait(30)
    site.b.start()
    eventually((site.folder / "refused").exists)
    eventually(lambda: "standby-application" in site.a.status()["flaws"])
    for _ in range(20):
        assert not is_redundant(site.a.status())
        time.sleep(0.2)
    operator.run("drain", expect=1)
    assert operator.primary() == "a"

    library.kill()
    _install(operator, "a", BIN / "hitless")


@pytest.mark.parametrize("earlier", EARLIER)
def test_its_fleet_roll_takes_its_pairs_to_this_release(folder, monkeypatch, earlier):
    fleet = Fleet(folder)
    try:
        with monkeypatch.context() as patch:
            patch.setenv("PATH", str(Path(earlier).parent), prepend=":")
            fleet.start()
        ask = fleet.host.run
        monkeypatch.setattr(
            fleet.host, "run", lambda *words: ask(*((earlier, *words[1:]) if "roll" in words else words))
        )
        assert len(fleet.roll()["done"]) == 3
        versions = {gateway.status()["version"] for gateway in fleet.gateways.values()}
        assert versions == {fleet.host.shell("hitless version").strip()}
    finally:
        fleet.host.close()


@pytest.mark.parametrize("earlier", EARLIER)
def test_an_upgraded_pair_refuses_it_until_both_machines_go_back(make_site, earlier):
    site = make_site()
    operator = Operator(site)
    site.b.process.terminate()
    site.b.process.wait(30)
    site.b.process = site.b.host.start(earlier, "run", site.b.config)
    eventually(lambda: "too old" in site.a.status()["why_unprotected"])
    for gateway in site.b, site.a:
        gateway.process.terminate()
        gateway.process.wait(30)
    operator.programs = dict.fromkeys("ab", earlier)
    operator.boot("a", "b")
