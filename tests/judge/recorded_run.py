"""A real run, unpacked so that a test can tamper with it and have it judged."""

import enum
import json
import os
import subprocess
import tarfile
from pathlib import Path

import numpy as np

BIN = Path(os.environ["HITLESS_BIN"])
MS = 1_000_000
TAG_REFLECTED = 1

RECORD = np.dtype(
    [("time_ns", "<i8"), ("due_ns", "<i8"), ("id", "<u8"), ("association", "<u4"), ("size", "<u4")]
    + [("protocol", "<u4"), ("stream", "<u2"), ("kind", "u1"), ("flags", "u1")]
)
# The last four are a DATA chunk's. `tsn` is also a SACK's cumulative TSN and an INIT's tag; `digest`, a SACK's first gap.
SIGHTING = np.dtype(
    [("time_ns", "<i8"), ("tag", "<u4"), ("source", "<u2"), ("destination", "<u2"), ("source_port", "<u2")]
    + [("destination_port", "<u2"), ("kind", "u1"), ("origin", "u1"), ("type", "u1"), ("flags", "u1")]
    + [("tsn", "<u4"), ("digest", "<u4"), ("association", "<u4"), ("id", "<u4")]
)

Kind = enum.IntEnum(
    "Kind",
    dict(CLOSE=3, SENT=16, NOT_OFFERED=17, SEND_FAILED=19, RECEIVED=20, UP=33, RESTARTED=34, CLOSED=35, LOST=36)
    | dict(RESUMED=64, COMMIT_ASKED=65, COMMIT_CONFIRMED=66, STATE_LOST=68, DEPOSED=70),
)
Flag = enum.IntEnum("Flag", dict(WAITED=4, CORRUPT=8, MISROUTED=16, TRANSMITTED=32, MAYBE_SEEN=128, MAY_BE_MISSING=128))
Seen = enum.IntEnum("Seen", "FIRST_CHUNK NEXT_CHUNK ADDRESS UNREACHABLE UNDECODABLE DROPPED END FORWARDED")
Chunk = enum.IntEnum(
    "Chunk", dict(DATA=0, INIT=1, SACK=3, HEARTBEAT_ACK=5, ABORT=6, SHUTDOWN=7, SHUTDOWN_ACK=8, ECHO=10, COMPLETE=14)
)
Origin = enum.IntEnum("Origin", dict(A=0, B=1, PEERS=2))


class Table:
    """A file of rows. Conditions are given as field=value."""

    def __init__(self, path, dtype):
        self.path = path
        self.rows = np.fromfile(path, dtype)

    def __getitem__(self, index):
        return self.rows[index]

    def where(self, after_ns=0, **fields):
        matches = [self.rows["time_ns"] > after_ns, *(self.rows[name] == value for name, value in fields.items())]
        if "type" in fields:  # Other sightings have zeros there, which would read as DATA.
            matches.append(self.rows["kind"] <= Seen.NEXT_CHUNK)
        return np.flatnonzero(np.all(matches, axis=0))

    def last(self, **fields):
        return self.where(**fields)[-1]

    def remove(self, indices):
        self.rows = np.delete(self.rows, indices)

    def copy(self, index, after=None, **changes):
        """Adds a changed copy of a row, just after it or after another."""
        row = self.rows[index].copy()
        for name, value in changes.items():
            row[name] = value
        self.rows = np.insert(self.rows, (index if after is None else after) + 1, row)


class RecordedRun:
    def __init__(self, name, folder):
        with tarfile.open(Path(__file__).parent / "runs" / f"{name}.tar.xz") as archive:
            archive.extractall(folder)
        self.folder = folder
        self.manifest = json.loads((folder / "manifest.json").read_text())
        self.expect = self.manifest["expect"]
        self.capture = Table(folder / "capture.bin", SIGHTING)
        self.peers = [Table(folder / peer["records"][0], RECORD) for peer in self.manifest["peers"]]
        records = folder / self.manifest["application"]["records"][0]
        tenures = [Table(path, RECORD) for path in (records.iterdir() if records.is_dir() else [records])]
        self.tenures = sorted(tenures, key=lambda tenure: tenure[0]["time_ns"])
        self.application = self.tenures[-1]

    def fault(self, action):
        return next(fault for fault in self.manifest["faults"] if fault["do"] == action)

    def peer_of(self, association):
        return next(t for t, peer in zip(self.peers, self.manifest["peers"]) if association in peer["associations"])

    def steady_association(self):
        """The busiest of those that never ended."""
        rows = np.concatenate([peer.rows for peer in self.peers])
        ended = rows["association"][np.isin(rows["kind"], (Kind.CLOSED, Kind.LOST))]
        sent = rows["association"][rows["kind"] == Kind.SENT]
        return np.bincount(sent[~np.isin(sent, ended)]).argmax()

    def judge(self, *options):
        (self.folder / "manifest.json").write_text(json.dumps(self.manifest))
        for table in (self.capture, *self.peers, *self.tenures):
            table.rows.tofile(table.path)
        report = self.folder / "report.json"
        command = BIN / "hitless-judge", self.folder, "--json", report, *options
        status = subprocess.run(command, check=False).returncode
        return json.loads(report.read_text()) | {"status": status}

    def assert_passes(self):
        report = self.judge()
        assert (report["status"], report["passed"], report["failures"]) == (0, True, [])
        return report

    def assert_finds(self, status=1, **defects):
        """Those defects, and no others."""
        report = self.judge()
        assert (report["status"], report["passed"], report["defects"]) == (status, False, defects)
        assert len(report["failures"]) == len(defects)
        return report

    def assert_fails(self, words, status=1):
        """On one expectation, and nothing else."""
        report = self.judge()
        assert (report["status"], report["passed"], report["defects"]) == (status, False, {})
        assert [words in failure for failure in report["failures"]] == [True], report["failures"]
        return report
