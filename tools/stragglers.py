#!/usr/bin/python3
"""Shows when the messages of a kept run were late, and every chunk of the associations that waited longest.

    tools/stragglers.py [--slowest N] [--step MS] [--after MS] RUN

Times are in ms from the first fault. A stretch lists the longest wait of the messages that fell due in each step.
A chunk is its time, its sender (a, b, or p for the peer), and D with a TSN, S with the cumulative TSN, or its type.
"""

import argparse
import json
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
from timeline import DATA, FIRST_CHUNK, MS, NEXT_CHUNK, PEERS, SACK, between, deliveries, logged_at

Array = npt.NDArray[Any]
CHUNK = np.dtype(
    {
        "names": ["at", "tag", "kind", "origin", "type", "tsn", "gap", "association", "id"],
        "formats": ["i8", "u4", "u1", "u1", "u1", "u4", "u2", "u4", "u4"],
        "offsets": [0, 8, 20, 21, 22, 24, 28, 32, 36],
        "itemsize": 40,
    }
)
MOST_WORDS = 22


def waits(messages: Array) -> Array:
    return np.asarray((messages["at"] - messages["due"]) / MS)


def stretch(messages: Array, begin: int, step: int, steps: int) -> str:
    slots = (messages["due"] - begin) // (step * MS)
    chosen = (slots >= 0) & (slots < steps)
    worst = np.zeros(steps)
    np.maximum.at(worst, slots[chosen], waits(messages[chosen]))
    return " ".join(f"{each:.0f}" for each in worst)


def word(chunk: Any, zero: int) -> str:
    what = {DATA: f"D{chunk['tsn'] % 1000}", SACK: f"S{chunk['tsn'] % 1000}{'+' * bool(chunk['gap'])}"}
    return f"{(chunk['at'] - zero) / MS:.0f}{'abp'[chunk['origin']]}{what.get(chunk['type'], chunk['type'])}"


def history(message: Any, inbound: bool, chunks: Array, zero: int) -> str:
    """The DATA that went the message's way, and all that came back but DATA. Chunks of one millisecond count once."""
    data = chunks[(chunks["type"] == DATA) & (chunks["association"] == message["association"])]
    own = chunks[np.isin(chunks["tag"], np.unique(data["tag"]))]
    own = between(own, message["due"] - 30 * MS, message["at"] + MS)
    forward = (own["origin"] == PEERS) == inbound
    own = own[np.where(forward, own["type"] != SACK, own["type"] != DATA)]
    own = own[np.unique((own["at"] - zero) // MS * 1024 + own["origin"] * 256 + own["type"], return_index=True)[1]]
    words = [word(chunk, zero) for chunk in own]
    if len(words) > MOST_WORDS:
        words = [*words[: MOST_WORDS - 6], f"({len(words) - MOST_WORDS})", *words[-6:]]
    copies = data[(data["id"] == message["id"]) & ((data["origin"] == PEERS) == inbound)]
    return f"{len(data)} chunks, sent {' '.join(word(each, zero) for each in copies)}: {' '.join(words)}"


def main(run: Path, slowest: int, step: int, after: int) -> None:
    manifest = json.loads((run / "manifest.json").read_text())
    zero = manifest["faults"][0]["begin_ns"]
    joined = [at for at in logged_at(run, "Now catching") if at > zero]
    sightings = np.fromfile(run / "capture.bin", CHUNK)
    chunks = sightings[np.isin(sightings["kind"], (FIRST_CHUNK, NEXT_CHUNK))]
    for name, folder in (("in", "application"), ("out", "peers")):
        messages = deliveries(run / folder)
        print(f"{name} from {-2 * step}: {stretch(messages, zero - 2 * step * MS, step, 12)}")
        if joined:
            print(f"{name} from {(joined[0] - zero) / MS:.0f}: {stretch(messages, joined[0], 2 * step, 12)}")
        late = messages[(waits(messages) > 150) & (messages["due"] > zero + after * MS)]
        late = late[np.argsort(-waits(late))]
        worst = late[np.sort(np.unique(late["association"], return_index=True)[1])]
        print(f"{name} associations over 150, 250, 350 ms:", *((waits(worst) > ms).sum() for ms in (150, 250, 350)))
        for message in worst[:slowest]:
            due, had = ((message[field] - zero) / MS for field in ("due", "at"))
            print(f" due {due:.0f} had {had:.0f}, {history(message, name == 'in', chunks, zero)}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("run", type=Path)
    parser.add_argument("--slowest", type=int, default=2)
    parser.add_argument("--step", type=int, default=100, metavar="MS")
    parser.add_argument("--after", type=int, default=-1000, metavar="MS", help="leaves out stragglers due before that")
    options = parser.parse_args()
    main(options.run, options.slowest, options.step, options.after)
