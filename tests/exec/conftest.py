"""A single gateway and a Linux guest, on the two ends of a cable. The tests run in a network namespace of their own."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
import sockets
from places import *

_CONFIGURATION = f"""
pair = "exec"
node = "a"
key_file = "pair.key"
state_dir = "state"
run_dir = "run"
realtime_priority = 0
nodes.a = {{ service = ["{GATEWAY}/24", "{GATEWAY6}/64"], management = "127.0.0.1" }}
group.default = {{ send_buffer = 200000 }}
application = [{", ".join(f'{{ name = "app{number}" }}' for number in range(APPLICATIONS))}]
permit = [{", ".join(f'{{ application = "app{number}", transport = "ip" }}' for number in range(APPLICATIONS))}]
"""


@pytest.fixture(scope="session")
def folder():
    """Not pytest's own, whose path is too long for a Unix socket."""
    path = Path(tempfile.mkdtemp(prefix="hitless-"))
    yield path
    shutil.rmtree(path)


@pytest.fixture(scope="session")
def cable():
    script = f"""
        ip link set lo up
        ip link add guest arp off up type veth peer name host
        ethtool -K host tx off > /dev/null
        ip address add {GATEWAY}/24 dev host
        ip address add {GATEWAY6}/64 dev host nodad
        ip link set host up
    """
    subprocess.run(["sh", "-ec", script], check=True, env={"PATH": os.environ["PATH"] + ":/usr/sbin"})


@pytest.fixture(scope="session")
def gateway(folder, cable):
    (folder / "pair.key").write_text("a key that guards nothing")
    (folder / "hitless.toml").write_text(_CONFIGURATION)
    with open(folder / "gateway.log", "w") as log:
        process = subprocess.Popen([BIN / "hitless", "run", folder / "hitless.toml"], stderr=log)
    yield folder / "run/application.sock"
    assert process.poll() is None, (folder / "gateway.log").read_text()[-2000:]
    process.kill()
    process.wait()


@pytest.fixture(scope="session")
def guest(gateway):
    addresses = f"{GUEST}/24,{GUEST6}/64,{GUEST_OTHER}/24,{GUEST_OTHER6}/64"
    command = [HERE.parents[1] / "tools/guest.sh", "guest", addresses, sys.executable, "-B", HERE / "sockets.py"]
    # A peer that delays no SACK keeps the scenes short.
    setup = {"GUEST_SETUP": "echo 1 > /proc/sys/net/sctp/sack_timeout"}
    process = subprocess.Popen(
        [*command, str(CONTROL_PORT)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=os.environ | setup
    )
    assert process.stdout.readline().strip() == b"ready"
    yield
    process.terminate()
    process.wait()


@pytest.fixture
def linux(guest):
    return sockets.reach(GUEST, CONTROL_PORT)


@pytest.fixture
def run(gateway, folder, _names=iter(range(APPLICATIONS))):
    """Starts programs under `hitless exec`, all as one application that no other test has."""
    name, started = f"app{next(_names)}", []

    def start(*command, options=()):
        counters = folder / f"{name}-{len(started)}.prom"
        words = [BIN / "hitless", "exec", "-a", name, "--pair", "exec", "-g", gateway, "--counters", counters, *options]
        words += ["--aside", folder / f"{name}.sqlite", "--", *command]
        started.append(Running([*map(str, words)], counters))
        return started[-1]

    yield start
    for each in started:
        each.kill()
        each.wait()
