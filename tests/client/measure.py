"""What one client can carry: client_measurements, through two gateways, to the C++ echo and back. Then what
the echo costs in each language.

    export HITLESS_BIN=build/bin PYTHONPATH=build/lib
    unshare --net --pid --mount-proc --kill-child /usr/bin/python3 tests/client/measure.py
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from rig import BIN, Gateway, make_credentials

ASSOCIATIONS = 16
SECONDS = 4
ECHOES = {
    "C++": [BIN / "hitless-echo"],
    "C": [BIN / "hitless-echo-c"],
    "Python": [sys.executable, Path(__file__).parents[2] / "examples/echo.py"],
}


def cpu_seconds(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def main(folder):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    make_credentials(folder)
    dials = (
        f'{{ addresses = ["127.0.0.1"], port = 7, local_port = {1000 + index}, application = "app" }}'
        for index in range(ASSOCIATIONS)
    )
    near = Gateway(folder, "near", "127.0.0.1", 'listener = [{ port = 7, application = "app" }]')
    far = Gateway(folder, "far", "127.0.0.2", f"dial = [{', '.join(dials)}]")
    key = folder / "app.key"

    def start_echo(language):
        command = ["env", "HITLESS_PAIR=near", *ECHOES[language], "app", key, near.socket]
        return subprocess.Popen(command, stdout=subprocess.DEVNULL)

    def offer(endpoint, rate):
        measurements = BIN.parent / "test-bin/client_measurements"
        command = ["env", "HITLESS_PAIR=far", measurements, key, endpoint, str(rate), str(SECONDS)]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()

    for language in sys.argv[1:] or ECHOES:
        echo = start_echo(language)
        for name, endpoint in (("Unix socket", far.socket), ("TLS", far.address))[: 2 if language == "C++" else 1]:
            for rate in (30_000, 10_000_000):
                before = cpu_seconds(echo)
                result = offer(endpoint, rate)
                cost = (cpu_seconds(echo) - before) * 1e6 / SECONDS / int(result.split()[0])
                print(f"{name}, offering {rate}/s: {result}; the {language} echo takes {cost:.2f} us", flush=True)
        echo.kill()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch))
