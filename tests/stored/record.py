"""Has a build of Hitless write the files that test_stored.py opens. Run it once for each release, with that build:

HITLESS_BIN=BUILD/bin PYTHONPATH=BUILD/lib unshare --map-root-user --net python3 record.py NAME.tar.xz
"""

import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import hitless
from site_of_three import PAYLOADS, TIMEOUT_S, Site, receive, until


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


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, Site(Path(folder)) as site:
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            record_wal(site)
            for name in "a", "arbiter":
                archive.add(site.folder / name, f"wal/{name}")
            record_spool(site)
            archive.add(site.folder / "a/spool", "spool/a/spool")
