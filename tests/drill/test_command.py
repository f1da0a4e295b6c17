"""The whole command, on the baseline."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

DRILL = Path(os.environ["HITLESS_BIN"]) / "hitless-drill"
SMALL = """
duration_s = 2
peers = { count = 2, associations = 10 }
traffic = { inbound_per_s = 300, outbound_per_s = 300 }
"""


def command(tmp_path, text, *options):
    (tmp_path / "w.toml").write_text(text)
    return [DRILL, "--baseline", tmp_path / "w.toml", *options]


def run(tmp_path, text, *options):
    status = subprocess.run(command(tmp_path, text, "--json", tmp_path / "report.json", *options)).returncode
    return status, json.loads((tmp_path / "report.json").read_text())


def processes_naming(path):
    def names_it(process):
        try:
            return bytes(path) in (process / "cmdline").read_bytes()
        except OSError:
            return False

    return [process for process in Path("/proc").glob("[0-9]*") if names_it(process)]


def test_a_bad_file_exits_with_2(tmp_path):
    done = subprocess.run(command(tmp_path, "\nsed = 1"), capture_output=True, text=True)
    assert done.returncode == 2
    assert "w.toml:2: sed:" in done.stderr


def test_the_baseline_survives_the_loss_of_an_address_and_a_withheld_chunk(tmp_path):
    faults = "fault = [{ at_s = 0.2, do = 'withhold', for_s = 0.3 }, { at_s = 1, do = 'power-off' }]"
    status, report = run(tmp_path, SMALL + faults, "--ipv6")
    assert (status, report["failures"]) == (0, [])
    assert report["peer_retransmissions"] >= 10
    assert report["max_stall_ms"] >= 100


def test_the_baseline_fails_when_it_is_killed(tmp_path):
    status, report = run(tmp_path, SMALL + "fault = [{ at_s = 1, do = 'kill', for_s = 0.2 }]")
    assert (status, report["passed"]) == (1, False)
    assert report["restarts"] == 10


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
def test_nothing_outlives_an_interrupted_drill(tmp_path, number):
    with subprocess.Popen(command(tmp_path, SMALL, "--keep", tmp_path / "run"), stdout=subprocess.PIPE) as drill:
        next(line for line in drill.stdout if b"waiting" in line)
        assert len(processes_naming(tmp_path)) >= 5
        drill.send_signal(number)
    deadline = time.monotonic() + 10
    while processes_naming(tmp_path):
        assert time.monotonic() < deadline
        time.sleep(0.02)
    assert not (tmp_path / "run/manifest.json").exists()
