"""Two pairs and one spare, on etcd. The drill `spares` has the embedded arbiter, and traffic."""

import signal
import tarfile
from pathlib import Path

import pytest
from rig import await_protection, eventually
from spared_fleet import OFFICE, SparedFleet


@pytest.fixture
def fleet(folder):
    fleet = SparedFleet(folder, pairs=2, spares=1, settings="vacant_after_ms = 2500")
    try:
        fleet.start()
        yield fleet
    finally:
        fleet.close()


def test_one_spare_serves_one_pair_and_then_the_other_when_the_first_machine_takes_its_side_back(fleet):
    assert [each["spares"] for each in fleet.ask()] == [1, 1]
    places = {"pair0": ("pair0", "a"), "pair1": ("pair1", "b")}
    (lucky,) = fleet.lose_for_good(places.values(), within_s=10)
    returned = fleet.gateways[places.pop(lucky)]
    (unlucky,) = places.values()

    fleet.power_on((lucky, returned.config.parent.name))
    eventually(lambda: "idle" in fleet.spare_states().values())
    assert returned.ask("status")["held_by"] == {returned.config.parent.name: "spare0"}
    assert "is a spare now" in returned.ask("drain", expect=1)["error"]

    assert returned.host.ask("spool", "list", returned.config) == []

    returned.ask("reclaim")
    await_protection(returned)
    assert returned.status()["held_by"] == {}
    eventually(lambda: fleet.spare_states() == {"spare0": "/".join(unlucky)})
    eventually(lambda: [each["health"] for each in fleet.ask()] == ["protected"] * 2)


def test_idle_spare_tells_prometheus_of_its_spool(fleet):
    address = f"{fleet.spares['spare0']}:7415"
    assert fleet.ask("--spares", command="targets") == [{"targets": [address]}]
    assert fleet.metric(address, "hitless_spools") == 0
    for state in "state", "state/spare/pair1":
        spools = fleet.folder / "spare0" / state / "spool"
        spools.mkdir(parents=True, exist_ok=True)
        (spools / "0123456789abcdef.spool").touch()
    assert fleet.metric(address, "hitless_spools") == 1
    text = fleet.office.run("curl", "-s", "--noproxy", "*", f"http://{address}/metrics").stdout
    assert 'hitless_spools{pair="pair1",node="spare0",state="on-disk"} 1' in text


def test_idle_spares_spool_reaches_both_nodes_and_one_removal_reaches_all_three(fleet):
    spares = fleet.folder / "spare0/state/spare/pair1/spool"
    spares.mkdir(parents=True)
    with tarfile.open(Path(__file__).parents[1] / "stored/d15bcc54.tar.xz") as archive:
        files = [each for each in archive if each.name.startswith("spool/a/spool/") and each.isfile()]
        for each in sorted(files, key=lambda file: file.name):  # the cursor first
            (spares / "arriving").write_bytes(archive.extractfile(each).read())
            (spares / "arriving").rename(spares / Path(each.name).name)
    nodes = [fleet.gateways["pair1", node] for node in "ab"]

    def listed():
        return [node.ask("spool list") for node in nodes]

    eventually(lambda: [[spool["state"] for spool in spools] for spools in listed()] == [["on-disk"]] * 2, seconds=15)
    [first], [second] = listed()
    assert first == second and first["messages"] > 0 and not first["damaged"]
    await_protection(*nodes)

    nodes[1].ask("spool remove", "--id", first["id"])
    eventually(lambda: listed() == [[], []] and not list(spares.iterdir()), seconds=15)


def test_spare_whose_gateway_cannot_start_claims_no_side(fleet):
    (fleet.folder / "spare0/pairs/pair0/hitless.toml").write_text("spoilt")
    fleet.power_off(("pair0", "b"))
    eventually(lambda: fleet.claims() or " no_spare: " in (fleet.folder / "log").read_text(), seconds=15)
    assert fleet.claims() == {}


def test_reload_of_monitors_counts_at_the_machines_own_port_too(fleet):
    own = fleet.gateways["pair0", "b"]
    address = f"10.3.254.{fleet.hosts.index(own.host)}:7415"
    text = own.config.read_text()
    for monitor, answer in (OFFICE, 0), ("10.3.255.77", None), (OFFICE, 0):
        own.config.write_text(f'monitors = ["{monitor}"]\n{text}')
        own.ask("reload")
        eventually(lambda: fleet.metric(address, "hitless_spare_idle") == answer)


def test_machine_that_loses_its_side_asks_the_arbiter_of_its_last_reload(fleet):
    """The same etcd under another of its addresses, and then the former one goes."""
    own, mate = fleet.gateways["pair0", "b"], fleet.gateways["pair0", "a"]
    fleet.office.shell("ip address add 10.3.255.2/16 dev switch")
    fleet.office.start("socat", "TCP-LISTEN:2379,bind=10.3.255.2,fork,reuseaddr", f"TCP:{OFFICE}:2379")
    eventually(lambda: own.host.run("curl", "-s", "--noproxy", "*", "http://10.3.255.2:2379/version").stdout)
    own.config.write_text(own.config.read_text().replace(OFFICE, "10.3.255.2"))
    own.ask("reload")
    await_protection(own, mate)
    own.host.shell(f"ip route add unreachable {OFFICE}/32")

    own.process.send_signal(signal.SIGSTOP)
    eventually(lambda: mate.status()["held_by"] == {"b": "spare0"}, seconds=15)
    own.process.send_signal(signal.SIGCONT)
    address = f"10.3.254.{fleet.hosts.index(own.host)}:7415"
    eventually(lambda: '"idle"' in mate.host.run("curl", "-s", "--noproxy", "*", f"http://{address}/status").stdout, 15)
