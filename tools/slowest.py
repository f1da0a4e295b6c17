#!/usr/bin/python3
"""Shows when messages were slow, in a run that the drill has kept with `--keep`.

    tools/slowest.py RUN STEP_MS

For each direction it prints the longest wait, in ms, of the messages that fell due in each step. A bar marks a fault.
"""

import json
import sys
from pathlib import Path

import numpy as np
from timeline import MS, RECEIVED, RECORD


def main(run: Path, step_ms: int) -> None:
    faults = json.loads((run / "manifest.json").read_text())["faults"]
    for name, folder in ("in", "application"), ("out", "peers"):
        records = np.concatenate([np.fromfile(path, RECORD) for path in (run / folder).glob("*.record")])
        messages = records[records["kind"] == RECEIVED]
        zero = messages["due"].min()
        steps = (messages["due"] - zero) // (step_ms * MS)
        worst = np.zeros(steps.max() + 1, dtype=np.int64)
        np.maximum.at(worst, steps, messages["at"] - messages["due"])
        struck = {(fault["begin_ns"] - zero) // (step_ms * MS) for fault in faults}
        print(name, *(f"{'|' * (step in struck)}{wait / MS:.0f}" for step, wait in enumerate(worst)))


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(Path(sys.argv[1]), int(sys.argv[2]))
