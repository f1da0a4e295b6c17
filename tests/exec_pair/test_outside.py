"""What lies outside the program, though it has come with the sidecar: its standard streams and earlier children."""

import contextlib
import os
import signal
import subprocess
import sys
import time

import hitless
import pytest
from lab import _PRELUDE, BIN, TIMEOUT_S, eventually

STORES = """
ours = listening().accept()[0]
while message := ours.recv(2000):
    os.write(%d, message + b"\\n")
    ours.send(message)
"""
DATABASE = """
import socket
door = socket.socket(socket.AF_UNIX)
door.bind("database"), door.listen()
open("listens", "w")
caller = door.accept()[0]
while row := caller.recv(100):
    open("rows", "ab", 0).write(row)
"""


@pytest.fixture
def under(gateway, port, name, aside, tmp_path):
    """Runs a program with given streams, or after what a script does first."""
    sidecars = []

    def start(text, first=":", **streams):
        command = [BIN / "hitless", "exec", "-a", name, "--aside", aside.file, *gateway, "--"]
        command += [sys.executable, "-S", "-c", _PRELUDE + text, port]
        script = ["bash", "-c", first + '\nexec "$@"', "-", *map(str, command)]
        sidecars.append(subprocess.Popen(script, cwd=tmp_path, **streams))
        return sidecars[-1]

    yield start
    for sidecar in sidecars:
        sidecar.kill()
        sidecar.wait()


@pytest.mark.parametrize("fault", ["broken pipe", "full disk"])
def test_the_program_learns_that_its_standard_output_fails(under, peer, port, aside, fault):
    with open("/dev/full", "w") as full:
        sidecar = under(STORES % 1, stdout=full if fault == "full disk" else subprocess.PIPE)
    if sidecar.stdout:
        sidecar.stdout.close()
    association = peer.connect(port)
    peer.send(association, b"first")
    assert sidecar.wait(TIMEOUT_S) != 0
    assert peer.got() == []


def test_a_log_that_has_failed_is_no_longer_held(under, peer, port):
    with open("/dev/full", "w") as full:
        sidecar = under(STORES % 2, stderr=full)
    association = peer.connect(port)
    with contextlib.suppress(hitless.NoAssociation):
        eventually(lambda: (peer.send(association, b"more"), sidecar.poll())[1])
    assert sidecar.wait(TIMEOUT_S) != 0


def test_no_answer_runs_ahead_of_the_standard_output(under, peer, port):
    sidecar = under(STORES % 1, stdout=subprocess.PIPE)
    association = peer.connect(port)
    for number in range(200):
        peer.send(association, b"%0999d" % number)
    eventually(lambda: len(peer.got()) >= 60)  # The pipe takes 64.
    with pytest.raises(subprocess.TimeoutExpired):
        sidecar.wait(0.3)
    sidecar.kill()
    stored = sidecar.stdout.read().count(b"\n")
    assert len(peer.got()) <= stored


def test_a_server_that_was_started_before_the_sidecar_is_outside(under, run, peer, port, aside, tmp_path):
    (tmp_path / "database.py").write_text(DATABASE)
    text = """
database = socket.socket(socket.AF_UNIX)
database.connect("database")
ours = listening().accept()[0]
database.send(ours.recv(100))
os.kill(os.getpid(), signal.SIGKILL)
"""
    sidecar = under(text, first=f"{sys.executable} database.py & until [ -e listens ]; do sleep 0.01; done")
    association = peer.connect(port)
    peer.send(association, b"charge")
    sidecar.wait(TIMEOUT_S)
    under(STORES % 1, stdout=subprocess.DEVNULL)
    peer.send(association, b"end")
    assert peer.await_last(b"end") == [b"end"]
    assert aside.payloads() == [b"charge"]


@pytest.mark.parametrize("orders", ["0", "os.dup(0)", "os.open('orders', os.O_RDONLY)"])
def test_input_that_outlives_the_program_is_not_taken_ahead_of_the_commit(under, peer, port, tmp_path, orders):
    text = f"""
orders, ours = {orders}, listening().accept()[0]
while order := os.read(orders, 3):
    ours.send(order)
"""
    os.mkfifo(tmp_path / "orders")
    with open(tmp_path / "orders", "r+b", 0) as pipe:
        stdin = subprocess.DEVNULL if "open" in orders else pipe
        first = under(text, stdin=stdin)
        peer.connect(port)
        pipe.write(b"...")
        peer.await_last(b"...")
        first.send_signal(signal.SIGSTOP)
        pipe.write(b"".join(b"%03d" % number for number in range(50)))
        time.sleep(0.1)
        first.kill()
        first.wait()
        under(text, stdin=stdin)
        assert len(peer.await_last(b"049")) >= 50  # The order in its hands dies with it.
