"""No other test runs this, since it writes a gigabyte. Run it as soak_osmocom.py says."""

import json
import subprocess
import time

from lab import BIN


def test_no_copy_expires_while_a_part_of_the_messages_queues_up(lab, name, run, peer, port):
    """Far more passes through the program than its memory could hold."""
    text = """
ours, queue = listening().accept()[0], []
while message := ours.recv(1 << 16):
    ours.send(message[:4]) if message[3] % 10 else queue.append(message)
"""
    program, association = run(text, "--retain-for", 0.1), peer.connect(port)
    for number in range(4002):
        peer.send(association, number.to_bytes(4, "big") * (1 << 14))
    peer.await_last(number.to_bytes(4, "big"))
    time.sleep(2.5)
    program.crash()
    command = [BIN / "hitless", "mailbox", "export", "--retained", "-a", name, "--config", lab.folder / "a.toml"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as export:
        export.stdout.readline()  # the window
        oldest = json.loads(export.stdout.readline())
        export.kill()
    assert oldest["payload"][:8] == "00000000"
