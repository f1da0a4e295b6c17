"""What a long run, or a peer on a machine of its own, needs."""

import json
import os
import time

import numpy
import pytest
from peer_rig import DORMANT, RECORD, Kind, Rig, messages, wait_until


@pytest.fixture
def rig(tmp_path):
    rig = Rig(tmp_path, "usrsctp")
    yield rig
    for side in rig.sides:
        side.end()


def test_runs_from_its_command_line_and_a_fifo(rig, tmp_path):
    fifo, schedule = tmp_path / "fifo", messages(100, 0.2, 1, flags=[DORMANT])
    os.mkfifo(fifo)
    schedule[:50].tofile(tmp_path / "first")
    schedule[50:].tofile(tmp_path / "second")
    rig.server.launch(["0 2905 0 192.0.2.10 listen"], ["--udp-port", "9899"])
    rig.server.await_ready()
    rig.switch.launch(
        ["0 10000 2905 192.0.2.1,192.0.2.2 dial"],
        [
            "--udp-port",
            "9900",
            "--remote-udp-port",
            "9899",
            "--dial-together",
            "--clock",
            "monotonic",
            "--control",
            fifo,
            "--command",
            "open",
            "--command",
            "wake",
            "--status-ms",
            "50",
            "--schedule",
            tmp_path / "first",
            "--schedule",
            tmp_path / "second",
            "--sysctl",
            "sctp_ecn_enable=0",
            "--sysctl",
            "sctp_pr_enable=0",
            "--sctp-option",
            "3=1000140000000000",
        ],
    )  # SCTP_INITMSG: 16 streams out, 20 in.
    rig.switch.process.stdin.close()
    rig.switch.await_ready()
    wait_until(lambda: json.loads(rig.switch.process.stdout.readline())["up"] == 1)
    fifo.write_text(f"record {tmp_path}/continued\nstart {time.monotonic_ns()} {schedule['due_ns'][10]}\n")
    rig.server.await_status(received=90, corrupt=0)
    fifo.write_text("quit\n")
    assert rig.switch.process.wait() == 0
    continued = numpy.fromfile(tmp_path / "continued", RECORD)
    assert list(continued["id"][continued["kind"] == Kind.SENT]) == list(schedule["id"][10:])
    assert continued["kind"][-1] == Kind.QUIT


def test_aborts_a_stranger(rig):
    rig.server.launch(["0 2905 10000 192.0.2.10 listen"], [])
    rig.server.await_ready()
    rig.switch.launch(["0 10001 2905 192.0.2.1 dial"], ["--command", "open"])
    rig.switch.await_ready()
    wait_until(lambda: rig.switch.status()["lost"] > 0)
    assert set(rig.server.records(Kind.UP)["association"]) == {0xFFFFFFFF}
