"""The shapes of test_shapes.py, in a power cut that takes the primary gateway too."""

import shutil
import signal

import pytest
from test_shapes import SHAPES, check_cell, cut_the_power


@pytest.mark.parametrize("protocol", ["none", "diameter"])
@pytest.mark.parametrize("shape", SHAPES)
def test_each_message_is_done_once_or_recoverable(lab, run, peer, port, aside, tmp_path, shape, protocol):
    def end(program, start_successor):
        primary = lab.primary()
        lab.processes[primary].send_signal(signal.SIGSTOP)
        cut_the_power(program, start_successor)
        lab.kill(primary)
        shutil.rmtree(lab.folder / primary / "run")
        lab.primary()
        lab.start(primary)
        lab.await_protection()

    check_cell(run, peer, port, aside, tmp_path / "ledger", shape, end, protocol)
