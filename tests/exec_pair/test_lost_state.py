"""Only one twin is at work after the gateway has lost its state."""

import shutil
import signal

import pytest
from lab import TIMEOUT_S


@pytest.fixture
def gateway(lab):
    lab.add_single("q", "192.0.2.11", "203.0.113.11")
    yield ["--pair", "peer", "-g", lab.endpoint("q")]
    lab.kill("q")


def test_a_cold_twin_that_has_missed_the_loss_of_the_state_stops_its_program(lab, run):
    start = lambda: run("door = listening(); say('listening'); time.sleep(100)", "--cold-standby")
    first = start()
    first.await_saying("listening")
    first.send_signal(signal.SIGSTOP)
    lab.kill("q")
    shutil.rmtree(lab.folder / "q/state")
    lab.start("q")
    second = start()
    second.await_saying("listening")
    first.send_signal(signal.SIGCONT)
    first.wait(TIMEOUT_S)
    assert "has lost its state" in first.log()
    assert second.poll() is None
