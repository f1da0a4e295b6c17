"""Plays fixed steps with play.py, and looks for one finding in the audit. SEED chooses the seed."""

import collections
import os
import random
import subprocess
import sys
import tempfile
from pathlib import Path

CONTROL = "--control" in sys.argv


def look_for(finding, steps, *fields):
    """Exits with 1 if the audit has the finding, with 0 if not, and with 2 if the steps could not be played."""
    seed = os.environ.get("SEED", str(random.randrange(32768)))
    with tempfile.TemporaryDirectory() as out:
        run = Path(out) / f"run-{seed}"
        play = ["timeout", "-s", "KILL", "175", Path(__file__).with_name("play.py"), sys.argv[1], out, seed]
        if subprocess.call([*play, steps, *fields], stdout=subprocess.DEVNULL):
            sys.exit(2)
        if '"never"' in (run / "verdict.json").read_text():
            print("A step waited in vain.")
            sys.exit(2)
        rows = [line.split() for line in (run / "audit.txt").read_text().splitlines()]
    found = collections.Counter(row[1] for row in rows if row[0] == "find" and not row[1].startswith("note_"))
    shows = any(name.startswith(finding) for name in found)
    print(f"Seed {seed}: {dict(found)}", "BUG" if shows else "right", sep="\n")
    sys.exit(int(shows))
