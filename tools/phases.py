#!/usr/bin/python3
"""Shows how long each phase of a kept run took: its start, its steady load, and its first fault with the return.

    tools/phases.py RUN

A phase has three times in milliseconds: when half of the associations had finished it, nine in ten, and the last.
Messages have their median wait and their p99. The last line says which associations were last to catch up.
"""

import json
import sys
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
from timeline import MS, RECEIVED, records_in

Array = npt.NDArray[Any]
DIALED, UP = 32, 33
RAMP_NS = 2500 * MS
LATE_NS = 50 * MS
BUSIEST = 100


def finishing(times_ns: Array) -> str:
    return "/".join(f"{each / MS:.0f}" for each in np.percentile(times_ns, (50, 90, 100))) if len(times_ns) else "-"


def waits(ways: dict[str, Array], begin: int, end: int) -> str:
    def show(messages: Array) -> str:
        chosen = messages[(messages["due"] >= begin) & (messages["due"] < end)]
        figures = np.percentile(chosen["at"] - chosen["due"], (50, 99)) if len(chosen) else ()
        return "/".join(f"{each / MS:.1f}" for each in figures)

    return " ".join(f"{name} {show(messages)}" for name, messages in ways.items())


def last_of_each_association(messages: Array) -> Array:
    newest_first = messages[np.argsort(-messages["at"])]
    return newest_first[np.unique(newest_first["association"], return_index=True)[1]]


def stragglers(caught_up: Array, everything: Array, inbound: Array) -> str:
    """The last hundredth: how many of them are among the busiest, and how many waited for a peer to send."""
    last = caught_up[np.argsort(-caught_up["at"])][: len(caught_up) // 100 + 1]
    busy = np.isin(last["association"], np.argsort(-np.bincount(everything["association"]))[:BUSIEST])
    came_in = np.isin(last["due"], inbound["due"])
    return f"last {len(last)}: {busy.sum()} of the busiest {BUSIEST}, {came_in.sum()} inbound"


def describe(run: Path) -> str:
    manifest = json.loads((run / "manifest.json").read_text())
    peers, application = records_in(run / "peers"), records_in(run / "application")
    ways = {"in": application[application["kind"] == RECEIVED], "out": peers[peers["kind"] == RECEIVED]}
    everything = np.concatenate(list(ways.values()))
    begin, end = everything["due"].min() + RAMP_NS, everything["due"].max()
    opened = peers[peers["kind"] == UP]["at"] - peers[peers["kind"] == DIALED]["at"].min()
    fault = manifest["faults"][0] if manifest["faults"] else {"begin_ns": end}
    struck = fault["begin_ns"]
    text = f"open {finishing(opened)} | steady {waits(ways, begin, struck - 2 * LATE_NS)}"
    if not manifest["faults"]:
        return text
    back = fault["end_ns"]
    held = everything[(everything["due"] >= struck) & (everything["due"] < struck + LATE_NS // 5)]
    late = everything[(everything["at"] - everything["due"] > LATE_NS) & (everything["at"] > struck)]
    caught_up = last_of_each_association(late[late["due"] < back])
    return (
        f"{text} | served {finishing(last_of_each_association(held)['at'] - struck)}"
        f" | {len(caught_up)} caught up {finishing(caught_up['at'] - struck)}"
        f" | rejoin {waits(ways, back, end)} | {stragglers(caught_up, everything, ways['in'])}"
    )


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    print(describe(Path(sys.argv[1])))
