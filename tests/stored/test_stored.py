"""Stored data opens, whole, in every later version. Each archive has the files that record.py got from that commit."""

import os
import shutil
import socket
import tarfile
import time
from pathlib import Path

import hitless
import pytest
from site_of_three import PAYLOADS, TIMEOUT_S, Site, receive, until

ARCHIVES = sorted(Path(__file__).parent.glob("*.tar.xz"))
# Only their WALs are resumed without the note that a gateway keeps in memory.
of_version_one = pytest.mark.parametrize(
    "stored",
    [path for path in ARCHIVES if path.name.startswith(("c223497", "d15bcc54"))],
    ids=lambda path: path.name.split(".")[0],
    indirect=True,
)
TICK_S = 0.02  # The clock that dates files has ticked by then.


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


def leave_socket(folder):
    """As a process of the earlier version does that begins now."""
    path = folder / "run-a/application.sock"
    path.parent.mkdir()
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(path))
    return path


def write_wal(folder):
    for segment in folder.glob("a/*.wal"):
        segment.touch()


def upgrade(folder):
    leave_socket(folder)
    write_wal(folder)


def copy_back_after_a_boot(folder):
    write_wal(folder)


def copy_back_after_a_boot_that_the_run_folder_outlasted(folder):
    before_the_boot = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) - 10
    os.utime(leave_socket(folder), (before_the_boot, before_the_boot))
    write_wal(folder)


def restore_a_snapshot_from_before_the_last_start(folder):
    write_wal(folder)
    time.sleep(TICK_S)
    leave_socket(folder)


def copy_back_with_its_times(folder):
    upgrade(folder)
    time.sleep(TICK_S)
    shutil.copytree((folder / "a").rename(folder / "backup"), folder / "a")


def copy_back_after_this_version_has_spooled_it(folder):
    backup = shutil.copytree(folder, folder.with_name("backup"))
    with Site(folder) as site:
        site.start("arbiter", "a")
        until(lambda: site.ask("a", "status").get("role") == "primary")
    for name in "a", "arbiter":
        shutil.rmtree(folder / name)
        (backup / name).rename(folder / name)
    write_wal(folder)


@of_version_one
@pytest.mark.parametrize(
    "put_back",
    [
        copy_back_after_a_boot,
        copy_back_after_a_boot_that_the_run_folder_outlasted,
        restore_a_snapshot_from_before_the_last_start,
        copy_back_with_its_times,
        copy_back_after_this_version_has_spooled_it,
    ],
)
def test_backup_is_spooled_though_the_record_names_it(stored, put_back):
    put_back(stored / "wal")
    with Site(stored / "wal") as site:
        site.start("arbiter", "a", "b")
        until(lambda: site.ask("a", "status").get("role") in ("primary", "standby"))
        assert site.ask("a", "status")["reason"] != "resumed"
        with site.attach("a", "b") as application:
            assert read_spool(application) == (b"state", PAYLOADS)


@of_version_one
def test_wal_that_the_record_names_is_resumed(stored):
    upgrade(stored / "wal")
    with Site(stored / "wal") as site:
        site.start("arbiter", "a")
        until(lambda: site.ask("a", "status").get("role") == "primary")
        assert site.ask("a", "status")["reason"] == "resumed"
        with site.attach("a") as application:
            resumed, *messages = receive(application, (hitless.Resumed, hitless.Message), 1 + len(PAYLOADS))
        assert resumed.checkpoint == b"state"
        assert [(each.stream, each.payload) for each in messages] == [(1, payload) for payload in PAYLOADS]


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
