"""Has a build of Hitless write the files that test_stored.py opens. Run it once for each release, with that build:

HITLESS_BIN=BUILD/bin PYTHONPATH=BUILD/lib unshare --map-root-user --net python3 record.py NAME.tar.xz
"""

import os
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import hitless
from site_of_three import HITLESS, PAYLOADS, TIMEOUT_S, Site, receive, until

READS = [b"%04d" % number * 4096 for number in range(100)]
HELD = b"held"
_PROGRAM = """
import os, socket, time
door = socket.socket(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_SCTP); door.bind(("", 7)); door.listen()
ours = door.accept()[0]
while (message := ours.recv(1 << 16)) != b"held": ours.send(message[:4])
print(os.getpid(), flush=True); time.sleep(100)
"""


def record_wal(site):
    """A lone primary dies, with a checkpoint and with messages that were not committed."""
    site.start("arbiter", "a", "b", "peer")
    until(lambda: site.ask("a", "status").get("protected"))
    with site.attach("a") as application, site.attach("peer") as peer:
        (up,) = receive(peer, hitless.Up)
        receive(application, hitless.Up)
        site.kill("b")
        until(lambda: (status := site.ask("a", "status"))["standby"] is None and status["wal"] == "complete")
        application.await_acceptance(application.commit(checkpoint=b"state"), TIMEOUT_S)
        for payload in PAYLOADS:
            peer.send(hitless.Message(up.association, payload, stream=1, payload_protocol=46), TIMEOUT_S)
        receive(application, hitless.Message, len(PAYLOADS))
    site.kill("a", "peer", "arbiter")


def record_spool(site):
    """The arbiter loses its record, so the WAL is spooled. The application releases the first two messages."""
    shutil.rmtree(site.folder / "arbiter")
    site.start("arbiter", "a", "b")
    until(lambda: site.ask("a", "status").get("protected"))
    with site.attach("a") as application:
        receive(application, hitless.Spooled)
        for _ in range(2):
            while not any(isinstance(event, hitless.Message) for event in application.read_spool(TIMEOUT_S, limit=1)):
                continue
        application.release_spool(TIMEOUT_S)
    until(lambda: list(site.folder.glob("a/spool/*.cursor")))
    site.kill("a", "b", "arbiter")


def record_exec(site):
    """A program is killed with one message in hand. Most of its retained reads are in files, the rest in the WAL."""
    for name in "a", "b":
        with open(site.folder / f"{name}.toml", "a") as settings:
            settings.write("limits.receive_memory = 8388608\n")
    site.start("arbiter", "a", "b", "peer")
    until(lambda: site.ask("a", "status").get("protected"))
    command = [
        HITLESS,
        "exec",
        "-a",
        "app",
        "--pair",
        "stored",
        "-g",
        "./run-a/application.sock",
        "--aside",
        "aside.sqlite",
        "--",
    ]
    command += [sys.executable, "-c", _PROGRAM]
    with site.attach("peer") as peer:
        with subprocess.Popen(command, cwd=site.folder, stdout=subprocess.PIPE) as sidecar:
            (up,) = receive(peer, hitless.Up)
            for payload in READS:
                peer.send(hitless.Message(up.association, payload), TIMEOUT_S)
                receive(peer, hitless.Message)
            peer.send(hitless.Message(up.association, HELD), TIMEOUT_S)
            os.kill(int(sidecar.stdout.readline()), signal.SIGKILL)
        successor = subprocess.Popen(command, cwd=site.folder)
        export = [HITLESS, "mailbox", "export", "-a", "app", "--config", "a.toml"]
        until(lambda: HELD.hex() in subprocess.check_output(export, cwd=site.folder, text=True))
        until(lambda: len(list(site.folder.glob("b/retained-stored/[1-9]*"))) >= 5)
        site.kill("a", "b", "peer", "arbiter")
        successor.kill()
        successor.wait()


if __name__ == "__main__":
    with tarfile.open(sys.argv[1], "w:xz") as archive:
        with tempfile.TemporaryDirectory() as folder, Site(Path(folder)) as site:
            record_wal(site)
            for name in "a", "arbiter":
                archive.add(site.folder / name, f"wal/{name}")
            record_spool(site)
            archive.add(site.folder / "a/spool", "spool/a/spool")
        with tempfile.TemporaryDirectory() as folder, Site(Path(folder)) as site:
            record_exec(site)
            for name in "a", "b", "arbiter":
                archive.add(site.folder / name, f"exec/{name}")
