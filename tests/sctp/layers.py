"""Checks that each folder of src/sctp includes only those that src/sctp/README.md lists before it."""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SOURCES = ROOT / "src/sctp"
TOP = ""


def layers():
    return re.findall(r"^\| `(\w+)/` \|", (ROOT / "src/sctp/README.md").read_text(), re.MULTILINE) + [TOP]


def folder_of(path):
    return path.parts[0] if len(path.parts) > 1 else TOP


def violations():
    order = layers()
    for source in sorted(SOURCES.rglob("*.[hc]*")):
        path = source.relative_to(SOURCES)
        if folder_of(path) not in order:
            yield f"{path} is in a folder that src/sctp/README.md does not list"
            continue
        allowed = order[: order.index(folder_of(path)) + 1]
        for included in re.findall(r'^#include "(.+)"', source.read_text(), re.MULTILINE):
            layer, _, rest = included.partition("/")
            if ".." in included or (layer == "sctp" and folder_of(Path(rest)) not in allowed):
                yield f"{path} includes {included}, which is in a later layer"


if __name__ == "__main__":
    sys.exit("\n".join(violations()) or 0)
