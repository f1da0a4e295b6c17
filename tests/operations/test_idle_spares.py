"""The fleet's changes reach the spares that serve no pair."""

import pytest
from rig import eventually
from spared_fleet import ETCD, SparedFleet

LISTENER = '[[listener]]\nport = 3868\napplication = "echo"'


@pytest.fixture
def fleet(folder):
    fleet = SparedFleet(folder, pairs=1, spares=1, settings="vacant_after_ms = 60000")
    try:
        fleet.start()
        yield fleet
    finally:
        fleet.close()


def _words(command):
    login = ("--endpoints", ETCD, "--user", "root", "--password-file", "root.password", "--etcd-in-clear")
    return "fleet", command, *login, "--settle", 0


def test_fleet_reload_fails_until_the_idle_spare_has_the_new_files(fleet, folder):
    copy = folder / "spare0/pairs/pair0/hitless.toml"
    reload = *_words("reload"), "--key-dir", "pair0/fleet"
    for gateway in fleet.gateways.values():
        gateway.append(LISTENER)
    for options in ["--dry-run"], []:
        answer = fleet.office.ask(*reload, *options, expect=1)
        assert answer["done"] == ["pair0"]
        assert answer["failed"][0]["spare"] == "spare0" and answer["failed"][0]["why"].endswith("in: listener")
    copy.write_text(f"{copy.read_text()}\n{LISTENER}\n")
    assert fleet.office.ask(*reload)["spares"] == {"spare0": "reloaded"}
    eventually(lambda: "Read the configurations again." in (folder / "log").read_text())
    eventually(lambda: fleet.spare_states() == {"spare0": "idle"})

    copy.with_name("pair.key").write_text("5" * 64)
    assert fleet.office.ask(*reload, expect=1)["failed"][0]["why"].endswith("in: key_file")


def test_fleet_roll_restarts_the_idle_spare_last(fleet, folder):
    asked, spare = folder / "asked", fleet.hosts[-1]
    asked.touch()
    roll = fleet.office.start("hitless", *_words("roll"), "--run", "echo {pair} {node} {address} >>asked")
    for turn in range(3):
        pair, node, address = eventually(lambda: asked.read_text().splitlines()[turn:], 30)[0].split()
        host = spare if turn == 2 else fleet.gateways[pair, node].host
        process = host.processes[-1]
        process.terminate()
        assert process.wait(30) == 0
        assert roll.poll() is None
        host.start(*process.args[len(host.enter) :])
    assert (pair, node, address) == ("pair0", "spare0", fleet.spares["spare0"])
    assert roll.wait(30) == 0
