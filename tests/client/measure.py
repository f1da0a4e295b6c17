"""What one client can carry: client_measurements, through two gateways, to the C++ echo and back.

    HITLESS_BIN=build/bin unshare --net --pid --kill-child /usr/bin/python3 tests/client/measure.py
"""

import subprocess
import tempfile
from pathlib import Path

from rig import BIN, Gateway, make_credentials

ASSOCIATIONS = 16
SECONDS = 4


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
    subprocess.Popen(
        ["env", "HITLESS_PAIR=near", BIN / "hitless-echo", "app", key, near.socket], stdout=subprocess.DEVNULL
    )
    for name, endpoint in (("Unix socket", far.socket), ("TLS", far.address)):
        for rate in (30_000, 500_000, 10_000_000):
            print(f"{name}, offering {rate}/s: ", end="", flush=True)
            measurements = BIN.parent / "test-bin/client_measurements"
            subprocess.run(
                ["env", "HITLESS_PAIR=far", measurements, key, endpoint, str(rate), str(SECONDS)], check=True
            )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch))
