#!/usr/bin/python3
"""Shows where the milliseconds of each change of primary went, in a run that the drill has kept with `--keep`.

    tools/timeline.py [--step MS] [--rows N] RUN [FAULT...]

For each fault it prints when the successor took its role and sent its first DATA, and the way of the message that waited
longest in each direction. For the faults that are named, counting from 0, it adds a row for each step. Times are
in milliseconds from the fault, or in a switchover from the moment at which the primary stopped serving.
"""

import argparse
import json
from datetime import datetime
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt

# See reference-peer/formats.h and drill/judge/capture/sighting.h.
RECORD = np.dtype(
    {"names": ["at", "due", "id", "association", "kind"], "formats": ["i8", "i8", "u4", "u4", "u1"]}
    | {"offsets": [0, 8, 16, 24, 38], "itemsize": 40}
)
SIGHTING = np.dtype(
    {"names": ["at", "kind", "origin", "type", "association", "id"], "formats": ["i8", "u1", "u1", "u1", "u4", "u4"]}
    | {"offsets": [0, 20, 21, 22, 32, 36], "itemsize": 40}
)
RECEIVED = 20
FIRST_CHUNK, NEXT_CHUNK = 1, 2
DATA, SACK = 0, 3
MACHINES, PEERS = "ab", 2
MS = 1_000_000


def records_in(folder: Path) -> npt.NDArray[Any]:
    """A pool's backends have one file, in the folder's place."""
    paths = folder.glob("*.record") if folder.is_dir() else [folder.with_suffix(".record")]
    return np.concatenate([np.fromfile(path, RECORD) for path in paths])


def deliveries(folder):
    records = records_in(folder)
    return records[records["kind"] == RECEIVED]


def logged_at(run, words):
    lines = (line for name in MACHINES for line in (run / f"logs/{name}.log").read_text().splitlines())
    return [int(datetime.fromisoformat(line.split()[0]).timestamp() * 1e9) for line in lines if words in line]


def between(events, begin, end):
    return events[(events["at"] >= begin) & (events["at"] < end)]


def way_of_slowest(messages, chunks, zero):
    worst = messages[np.argmax(messages["at"] - messages["due"])]
    copies = chunks[(chunks["type"] == DATA) & (chunks["association"] == worst["association"])]
    sent = ",".join(f"{(at - zero) / MS:.1f}" for at in copies[copies["id"] == worst["id"]]["at"])
    due, arrived = (worst["due"] - zero) / MS, (worst["at"] - zero) / MS
    return f"{arrived - due:.1f} (due {due:.1f} sent {sent} had {arrived:.1f})"


def print_rows(zero, ours, theirs, inbound, outbound, step, rows):
    print("  ms | successor: packets DATA SACK | peers: packets DATA | delivered in, oldest | out, oldest")
    for row in range(-2 * step, rows * step, step):
        sent, heard, *had = (
            between(each, zero + row * MS, zero + (row + step) * MS) for each in (ours, theirs, inbound, outbound)
        )
        counts = [sent["kind"] == FIRST_CHUNK, sent["type"] == DATA, sent["type"] == SACK]
        counts += [heard["kind"] == FIRST_CHUNK, heard["type"] == DATA]
        ages = (f"{len(each):5} {(each['at'] - each['due']).max(initial=0) / MS:5.1f}" for each in had)
        print(f"{row:4} | " + "{:5} {:5} {:5} | {:5} {:5} | ".format(*map(np.sum, counts)) + " | ".join(ages))


def main(run, in_detail, step, rows):
    manifest = json.loads((run / "manifest.json").read_text())
    sightings = np.fromfile(run / "capture.bin", SIGHTING)
    everything = sightings[np.isin(sightings["kind"], (FIRST_CHUNK, NEXT_CHUNK))]
    everything = everything, deliveries(run / "application"), deliveries(run / "peers")
    ends = [fault["begin_ns"] for fault in manifest["faults"][1:]] + [manifest["end_ns"]]
    for number, (fault, end) in enumerate(zip(manifest["faults"], ends)):
        zero = fault["begin_ns"]
        if fault["do"] == "switchover":
            zero = min(at for at in logged_at(run, "Now standby, was primary") if at > zero)
        chunks, inbound, outbound = (between(each, zero - 30 * MS, end) for each in everything)
        ours, theirs = (chunks[chunks["origin"] == each] for each in (1 - MACHINES.index(fault["host"]), PEERS))
        role = min(at for at in logged_at(run, "Now primary") if at > zero)
        data = ours[(ours["type"] == DATA) & (ours["at"] > role)]["at"].min()
        print(
            f"{number} {fault['do']}: role {(role - zero) / MS:.1f} DATA {(data - zero) / MS:.1f}"
            f" | in {way_of_slowest(inbound, theirs, zero)} | out {way_of_slowest(outbound, ours, zero)}"
        )
        if number in in_detail:
            print_rows(zero, ours, theirs, inbound, outbound, step, rows)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("run", type=Path)
    parser.add_argument("faults", type=int, nargs="*")
    parser.add_argument("--step", type=int, default=1, metavar="MS")
    parser.add_argument("--rows", type=int, default=70)
    options = parser.parse_args()
    main(options.run, options.faults, options.step, options.rows)
