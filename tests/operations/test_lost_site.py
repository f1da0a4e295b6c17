"""The drill's plan for separate machines, played from its bundle as drill/README.md says. A namespace is a machine."""

import json
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import pytest
from rig import BIN, PATIENCE, SWITCH_MAC, Host

WORKLOAD = """duration_s = 22
peers = { count = 1, associations = 5 }
traffic = { inbound_per_s = 20, outbound_per_s = 20 }
expect = { redundant_s = 30 }
"""
LOST, OTHER, THIRD = MACHINES = ("192.0.2.1", "192.0.2.2", "192.0.2.3")


def pair_on(a, b):
    networks = {"": "192.0.2.", "_link": "198.51.100.", "_management": "203.0.113."}
    lines = [f'{side}{name} = ["{net}{at[-1]}"]' for side, at in (("a", a), ("b", b)) for name, net in networks.items()]
    return "\n".join([*lines, f'peers = ["{THIRD}"]', f'application = ["{THIRD}"]'])


@pytest.fixture(name="machines")
def three_machines():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        switch = Host(Path(folder))
        switch.shell(f"ip link add switch address {SWITCH_MAC} up type bridge")
        hosts = {address: Host(switch.folder, beside=switch) for address in MACHINES}
        for number, host in enumerate(hosts.values(), 1):
            switch.shell(f"ip link add to{number} up master switch type veth peer name eth0 netns {host.pid}")
            host.shell("ip link set eth0 up")
            for network in ("192.0.2", "198.51.100", "203.0.113"):
                host.shell(f"ip address add {network}.{number}/24 dev eth0")
        yield hosts
        for host in (*hosts.values(), switch):
            host.close()


def test_a_fleet_outlives_a_site_with_etcds_leader_and_is_then_rolled(machines, tmp_path):
    folder = machines[LOST].folder
    subprocess.run([Path(__file__).parents[2] / "tools/bundle_drill.sh", BIN, tmp_path, BIN], check=True)
    (folder / "load.toml").write_text(WORKLOAD)
    (folder / "busier.toml").write_text(WORKLOAD.replace("20", "100"))
    (folder / "plan.toml").write_text(
        f"""start = {int(time.time()) + 12}
        dial_s = 5
        drain_s = 2
        arbiter = {list(MACHINES)}
        spares = ["{THIRD}"]
        outage = {{ machines = ["{LOST}"], at_s = 3, for_s = 4 }}
        roll = [{{ at_s = 11, for_s = 14 }}]
        {pair_on(LOST, OTHER)}
        [[group]]
        workload = "busier.toml"
        {pair_on(OTHER, LOST)}"""
    )
    drill = [tmp_path / "hitless-drill", "load.toml", "--plan", ".", "--upgrade-from", tmp_path / "other"]
    drill += [f"--set=failover.{line.replace(' ', '')}" for line in PATIENCE.splitlines()[1:]]
    drill += ["--set=group.default.peer_failover_ms=700"]
    assert machines[THIRD].run(*drill).returncode == 0

    roles = [
        host.start(*drill, "--as", address, "--keep", "run", "--disk", address) for address, host in machines.items()
    ]
    assert [role.wait() for role in roles] == [0, 0, 0], (folder / "log").read_text()
    verdict = machines[THIRD].run(*drill, "--keep", "run", "--gather")
    assert verdict.returncode == 0, verdict.stdout + verdict.stderr
    assert "2 gateways were protected again" in verdict.stdout and "4 gateways were protected again" in verdict.stdout

    shutil.copytree(folder / "run", folder / "reports", ignore=shutil.ignore_patterns("*.bin", "*.record"))
    summing_up = [*drill, "--keep", "reports", "--json", "fleet.json", "--gather"]
    assert machines[OTHER].run(*summing_up).returncode == 0
    report = json.loads((folder / "fleet.json").read_text())
    assert report["takeovers"] >= 4 and report["messages"] > 4000 and report["etcd"]["peak"]["writes_per_s"] > 0
    (folder / "reports/pair1/report.json").unlink()
    assert machines[OTHER].run(*summing_up).returncode == 2
