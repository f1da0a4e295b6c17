"""Stored data opens, whole, in every later version. Each archive has the files that record.py got from that commit."""

import json
import subprocess
import tarfile
from pathlib import Path

import hitless
import pytest
from record import HELD, READS
from site_of_three import HITLESS, PAYLOADS, TIMEOUT_S, Site, receive, until

ARCHIVES = sorted(Path(__file__).parent.glob("*.tar.xz"))
# The archives of `hitless exec`, and what their versions called a read that was answered.
REASONS = {"8d79fdb8": "retained", "a88c4fc7": "no_receipt"}


@pytest.fixture(params=ARCHIVES, ids=lambda path: path.name.split(".")[0])
def stored(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("s")  # A Unix socket's path must be short.
    with tarfile.open(request.param) as archive:
        for member in archive:
            member.uid = member.gid = 0
            archive.extract(member, folder)
    return folder


def read_spool(application):
    (spooled,) = receive(application, hitless.Spooled)
    events = []
    while batch := list(application.read_spool(TIMEOUT_S)):
        events += batch
    return spooled.checkpoint, [event.payload for event in events if isinstance(event, hitless.Message)]


def test_record_is_continued_after_a_boot(stored):
    with Site(stored / "wal") as site:
        site.start("arbiter", "a", "b")
        until(lambda: site.ask("a", "status").get("protected"))
        assert "first-start" in str(site.ask("a", "history"))
        assert site.ask("a", "status")["reason"] != "first-start"
        with site.attach("a", "b") as application:
            assert read_spool(application) == (b"state", PAYLOADS)


def test_wal_that_no_record_names_is_spooled(stored):
    with Site(stored / "wal") as site:
        (site.folder / "arbiter").rename(site.folder / "lost")
        site.start("arbiter", "a", "b")
        until(lambda: site.ask("a", "status").get("protected"))
        with site.attach("a") as application:
            assert read_spool(application) == (b"state", PAYLOADS)


def test_spool_is_read_from_its_cursor(stored):
    with Site(stored / "spool") as site:
        site.start("arbiter", "a", "b")
        until(lambda: site.ask("a", "status").get("protected"))
        with site.attach("a") as application:
            assert read_spool(application) == (b"state", PAYLOADS[2:])


@pytest.mark.parametrize(
    "stored, reason",
    [(path, REASONS[path.name[:8]]) for path in ARCHIVES if path.name[:8] in REASONS],
    indirect=["stored"],
)
def test_set_aside_messages_and_retained_reads_are_all_exported(stored, reason):
    with Site(stored / "exec") as site:

        def export(*command):
            done = subprocess.run([HITLESS, *command, "--config", "a.toml"], cwd=site.folder, capture_output=True)
            names_spools = command[0] == "mailbox" and b"The list from before the pair lost its state" in done.stderr
            assert done.returncode == int(names_spools), done.stderr
            lines = [json.loads(line) for line in done.stdout.splitlines()]
            return [(line["reason"], bytes.fromhex(line["payload"])) for line in lines if "reason" in line]

        def export_spool(application):
            listed = until(lambda: [each for each in site.ask("a", "spool", "list") if application in each.values()])
            return export("spool", "export", "--id", listed[0]["id"])

        site.start("arbiter", "a", "b")
        until(lambda: site.ask("a", "status").get("role") in ("primary", "standby"))
        assert export_spool("app/aside") == [("in_doubt", HELD)]
        in_files = export("mailbox", "export", "--retained", "-a", "app")
        in_the_wal = export_spool("app/retained/aside")
        assert in_files and in_the_wal
        assert list(dict.fromkeys(in_files + in_the_wal)) == [(reason, each) for each in [*READS, HELD]]
