"""The fleet's changes reach the spares that serve no pair."""

import shutil
import signal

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


def test_idle_spare_has_read_its_files_when_fleet_reload_says_so(fleet, folder):
    assert fleet.office.ask(*_words("reload"), "--key-dir", "pair0/fleet")["spares"] == {"spare0": "reloaded"}
    (folder / "spare0/pairs/pair0/hitless.toml").write_text("typo")
    eventually(lambda: " spare0 reload" in (folder / "log").read_text())
    assert "spare0 reload_refused" not in (folder / "log").read_text()


def test_sighup_changes_nothing_while_a_file_is_bad(fleet, folder):
    (folder / "spare0/pairs/pair0/hitless.toml").write_text("typo")
    fleet.hosts[-1].processes[-1].send_signal(signal.SIGHUP)
    eventually(lambda: "spare0 reload_refused" in (folder / "log").read_text())
    eventually(lambda: fleet.spare_states() == {"spare0": "idle"})


def _restart(host, meanwhile):
    process = host.processes[-1]
    process.terminate()
    assert process.wait(30) == 0
    meanwhile()
    host.start(*process.args[len(host.enter) :])


def _roll(fleet, turns):
    """Returns the words of the first command."""
    asked = fleet.folder / "asked"
    asked.touch()
    roll = fleet.office.start("hitless", *_words("roll"), "--run", "echo {pair} {node} {address} >>asked")

    def expect_wait():
        assert roll.poll() is None

    for turn in range(turns):
        pair, node, _ = eventually(lambda: asked.read_text().splitlines()[turn:], 30)[0].split()
        _restart(fleet.hosts[-1] if node == "spare0" else fleet.gateways[pair, node].host, expect_wait)
    assert roll.wait(30) == 0
    return asked.read_text().splitlines()[0].split()


def test_fleet_roll_restarts_the_idle_spare_first(fleet):
    assert _roll(fleet, turns=3) == ["pair0", "spare0", fleet.spares["spare0"]]


def test_an_idle_spares_maintenance_outlasts_its_disk_and_keeps_a_roll_away(fleet, folder):
    spare, state = fleet.hosts[-1], folder / "spare0/state"
    spare.ask("maintenance", "on", folder / "spare0/pairs/pair0/hitless.toml", "--reason", "a disk")
    eventually(lambda: fleet.office.shell("etcdctl --user root:secret get --prefix /hitless/pairs/pair0/backup-"))
    _restart(spare, lambda: shutil.rmtree(state))
    eventually((state / "maintenance-known").exists)
    assert (state / "maintenance").read_text() == "a disk\n"
    _roll(fleet, turns=2)
    assert "spare0" not in (fleet.folder / "asked").read_text()


def test_fleet_reload_brings_a_pair_the_password_that_etcd_now_wants(fleet, folder):
    reload = *_words("reload"), "--key-dir", "pair0/fleet"
    fleet.office.shell("echo another | etcdctl --user root:secret user passwd hitless-pair0 --interactive=false")
    eventually(lambda: not any(each.status()["arbiter_reachable"] for each in fleet.gateways.values()))
    eventually(lambda: not any(each.status()["redundant"] for each in fleet.gateways.values()))
    assert "it was not touched" in fleet.office.ask(*reload, expect=1)["failed"][0]["why"]
    for file in folder.rglob("etcd.password"):
        file.write_text("another\n")
    assert fleet.office.ask(*reload)["done"] == ["pair0"]
    eventually(lambda: fleet.spare_states() == {"spare0": "idle"})
