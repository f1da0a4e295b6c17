"""--hold, used as its own instructions say."""

import os
import subprocess
import time
from pathlib import Path

DRILL = Path(os.environ["HITLESS_BIN"]) / "hitless-drill"


def await_output(command, wanted):
    deadline = time.monotonic() + 20
    while wanted not in (output := subprocess.run(command, shell=True, capture_output=True, text=True).stdout):
        assert time.monotonic() < deadline, output
        time.sleep(0.2)


def test_the_printed_commands_reach_a_machine_and_its_networks_even_after_a_power_cut():
    with subprocess.Popen([DRILL, "--hold"], stdout=subprocess.PIPE, text=True) as drill:
        try:
            status = next(line for line in drill.stdout if " status --config " in line)
            strike = next(line for line in drill.stdout if "echo 'power-off primary 5'" in line)
            await_output(status.replace(" status ", " history "), "first-start")
            await_output(status, ": protected")
            subprocess.run(strike.replace(" 5'", " 0.5'"), shell=True, check=True)
            await_output(status, "(takeover): protected")
            await_output(status.replace(" status ", " history "), "takeover")
        finally:
            drill.kill()
