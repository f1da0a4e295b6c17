"""Workers as real processes."""

import subprocess
import sys
import time

import hitless
from rig import TIMEOUT_S

# It answers by plain sends, and takes its time over each message before it commits.
PLAIN_ECHO = """
import contextlib, sys, time, hitless
client = hitless.Client("app", [sys.argv[1]], worker=True)
while True:
    for event in list(client.receive(limit=8)):
        if isinstance(event, hitless.Resumed):
            print("seated", flush=True)
        elif isinstance(event, hitless.Message):
            with contextlib.suppress(hitless.NotOwner):
                client.send(event)
            time.sleep(0.002)
    with contextlib.suppress(hitless.NotOwner):
        client.commit()
"""


def test_workers_that_come_and_go_repeat_no_plain_send_of_another(near, peer):
    expected = [b"%d" % number for number in range(600)]
    with subprocess.Popen([sys.executable, "-c", PLAIN_ECHO, near.socket], stdout=subprocess.PIPE) as echo:
        try:
            assert echo.stdout.readline() == b"seated\n"
            for payload in expected:
                peer.send(payload)
            for _ in range(10):
                with hitless.Client("app", [near.socket], worker=True) as visitor:  # It answers nothing.
                    while not any([isinstance(event, hitless.Resumed) for event in visitor.receive(TIMEOUT_S)]):
                        pass
                time.sleep(0.05)
            echoes = [peer.next(hitless.Message).payload for _ in expected]
        finally:
            echo.kill()
    assert echoes == expected
