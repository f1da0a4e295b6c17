"""Plays the roles of tests/promises/machines.py, with network namespaces for machines and folders for disks."""

import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

RIG = Path(__file__).parents[1] / "promises"
BUILD = Path(os.environ["HITLESS_BIN"]).parent
HOSTS = {"a": 1, "b": 2, "clients": 3}
SMALL = ["peers=2", "associations=4", "rate=1000", "profiles=('tuned',)", "quiet=3"]


def sh(script):
    subprocess.run(["bash", "-ec", script], check=True, stdout=subprocess.DEVNULL)


@pytest.fixture(scope="module")
def script(tmp_path_factory):
    """The command line up to the role, for a site that has been planned."""
    sh("mount -t tmpfs tmpfs /run; mount -t tmpfs tmpfs /dev/shm; ip link add switch up type bridge")
    for host, number in HOSTS.items():
        sh(
            f"""ip netns add {host}; ip link add to-{host} up master switch type veth peer name eth0 netns {host}
            ip netns exec {host} sh -ec 'ip link set lo up; ip link set eth0 up; ethtool -K eth0 tx-udp-segmentation off
                ip address add 192.0.2.{number}/24 dev eth0; ip address add 198.51.100.{number}/24 dev eth0'"""
        )
    folder = tmp_path_factory.mktemp("machines")
    (folder / "build").symlink_to(BUILD)
    (folder / "client").symlink_to(RIG.parents[1] / "client")
    words = [sys.executable, "-B", RIG / "machines.py", folder, folder / "site"]
    addresses = "--a 192.0.2.1 198.51.100.1 --b 192.0.2.2 198.51.100.2 --clients 192.0.2.3"
    subprocess.run([*words, "plan", *addresses.split()], check=True)
    return words


def cut_both(script, folder, wal):
    """Returns the exit status of the clients' role, and what it has printed."""

    def play(host, *words, **options):
        return subprocess.Popen(["ip", "netns", "exec", host, *script, *words], **options)

    def boot():
        return [play(node, "gateway", node, "--disk", folder / node, "--wal", wal) for node in "ab"]

    def end(processes):
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    gateways = boot()
    options = ["--interface=eth0", "--out", folder / "run", "--backlog-s=100", *(f"--set={each}" for each in SMALL)]
    clients = play("clients", "clients", *options, stdout=subprocess.PIPE, text=True)
    try:
        assert "The load is on" in clients.stdout.readline()
        time.sleep(2)
        sh("printf 'link set to-a nomaster\nlink set to-b nomaster\n' | ip -batch -")
        end(gateways)
        sh("ip link set to-a master switch; ip link set to-b master switch")
        gateways = boot()
        time.sleep(1)
        clients.terminate()
        said = clients.communicate()[0]
    finally:
        end([clients, *gateways])
    assert "1 of a, and 1 of b. Judged as single failures: 0." in said, said
    return clients.returncode, said


def test_unread_messages_outlive_both_machines(script, tmp_path):
    status, said = cut_both(script, tmp_path, "default")
    assert status == 0, said


def test_the_check_finds_what_memory_alone_loses(script, tmp_path):
    status, said = cut_both(script, tmp_path, "none")
    assert status == 1 and "in_sacked_lost" in said, said
