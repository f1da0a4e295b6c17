#!/usr/bin/python3
"""selftest.py AUDIT RUN MODE: plants one error at a time in a copy of a clean run's records."""
import glob
import os
import struct
import subprocess
import sys
import tempfile

audit, run, mode = sys.argv[1:]
LAYOUT = struct.Struct("3Q3IH2BQ")
logs = {}
for path in glob.glob(f"{run}/*.rec"):
    with open(path, "rb") as file:
        count = LAYOUT.unpack(file.read(LAYOUT.size))[1]
        logs[os.path.basename(path)] = list(map(list, LAYOUT.iter_unpack(file.read(count * LAYOUT.size))))
app = max((n for n in logs if not n.startswith(("peer", "wire"))), key=lambda n: len(logs[n]))


def swap(log, i, j):
    log[i][1:], log[j][1:] = log[j][1:], log[i][1:]


ERRORS = dict(
    loss=lambda log, i, j: log.pop(i),
    repeat=lambda log, i, j: log.insert(i, log[i]),
    disorder=swap,
    corruption=lambda log, i, j: log[i].__setitem__(5, log[i][5] ^ 1),
)
missed = 0
for name, way in (app, "in_"), ("peer1.rec", "out_"):
    for what, plant in ERRORS.items():
        log = [r[:] for r in logs[name]]
        same = [i for i, r in enumerate(log) if r[8] == 2 and r[6] == 0 and r[3] & 0xFFFF < 30000]
        same = [i for i in same if log[i][3] == log[same[len(same) // 2]][3]]
        middle = len(same) // 2
        plant(log, same[middle], same[middle + 1])
        with tempfile.TemporaryDirectory() as folder:
            for other in glob.glob(f"{run}/*.rec") + [f"{run}/living.txt"]:
                if os.path.basename(other) != name:
                    os.symlink(os.path.abspath(other), f"{folder}/{os.path.basename(other)}")
            with open(f"{folder}/{name}", "wb") as file:
                file.write(b"".join(LAYOUT.pack(*r) for r in [[0, len(log)] + [0] * 8] + log))
            lines = subprocess.run([audit, folder, mode], capture_output=True, text=True).stdout.splitlines()
        found = {line.split()[1] for line in lines if line.startswith(f"find {way}")}
        print(way + what, found or "MISSED")
        missed += not found
sys.exit(bool(missed))
