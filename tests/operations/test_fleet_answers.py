"""The fleet's commands leave out no pair, and claim no reload that has not happened."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from spared_fleet import ETCD, SparedFleet

LOGIN = "--endpoints", ETCD, "--user", "root", "--password-file", "root.password", "--etcd-in-clear"


@pytest.fixture
def fleet(folder: Path) -> Iterator[SparedFleet]:
    fleet = SparedFleet(folder, pairs=1, spares=1, settings="vacant_after_ms = 60000")
    try:
        fleet.start()
        yield fleet
    finally:
        fleet.close()


def test_status_lists_a_pair_of_the_inventory_that_etcd_does_not_know(fleet: SparedFleet) -> None:
    assert "--inventory" in fleet.office.run("hitless", "fleet", "status", *LOGIN).stderr
    (fleet.folder / "inventory").write_text("pair0\nlost\n")
    lost, known = fleet.office.ask("fleet", "status", *LOGIN, "--inventory", "inventory", expect=3)
    assert (lost["pair"], lost["health"], known["pair"]) == ("lost", "unreadable", "pair0")
    assert "no record" in lost["why"] and known["primary"]
    fleet.office.ask("fleet", "status", *LOGIN, "--inventory", "missing", expect=2)
    (fleet.folder / "inventory").write_text("pair0\nnorth,south\n")
    assert "north,south" in fleet.office.ask("fleet", "status", *LOGIN, "--inventory", "inventory", expect=2)["error"]


def test_keys_below_a_pairs_own_are_no_pairs_and_no_spares(fleet: SparedFleet) -> None:
    user = "root:" + (fleet.folder / "root.password").read_text().strip()
    for key in "/hitless/spares/pair0/\x1b[2J\nforged", "/hitless/pairs/pair0/\x1b[1A\nforged/record":
        put = fleet.office.run("etcdctl", "--endpoints", ETCD, "--user", user, "put", key, "x")
        assert put.returncode == 0, put.stderr
    text = fleet.office.run("hitless", "fleet", "status", *LOGIN).stdout
    assert "pair0" in text and "forged" not in text


def test_reload_fails_if_the_spare_refuses_its_files(fleet: SparedFleet) -> None:
    copy = fleet.folder / "spare0/pairs/pair0/hitless.toml"
    # It loads, and may differ from the pair's, but does not go with endpoints that have no TLS.
    copy.with_name("ca.pem").write_text("")
    copy.write_text(copy.read_text().replace("[arbiter]\n", '[arbiter]\nca_file = "ca.pem"\n'))
    for options in ["--dry-run"], []:
        answer = fleet.office.ask(
            "fleet", "reload", *LOGIN, "--settle", 0, "--key-dir", "pair0/fleet", *options, expect=1
        )
        assert answer["failed"][0]["spare"] == "spare0" and "https://" in answer["failed"][0]["why"]
