"""The two builds that are compared: this one, and that of the commit in journal/baseline.md."""

import re
import subprocess
import sys

from . import ROOT

_PROGRAMS = ("hitless", "hitless-drill-application")


def commit():
    """The last commit that changed the gateway or its client, so that committing results does not outdate them."""
    product = ("--", "src", "client")
    changed = _git("status", "--porcelain", *product).strip()
    return _git("log", "-1", "--format=%H", *product).decode()[:10] + ("+" if changed else "")


def build_first(folder):
    """Returns the folder of its programs."""
    name = re.search(r"^commit: (\w+)", (ROOT / "journal/baseline.md").read_text(), re.MULTILINE)[1]
    source = folder / name[:10]
    programs = source / "build/bin"
    if not all((programs / each).exists() for each in _PROGRAMS):
        source.mkdir(parents=True, exist_ok=True)
        subprocess.run(["tar", "-x", "-C", source], input=_git("archive", name), check=True)
        for step in (["--preset", "release"], ["--build", "build", "--target", *_PROGRAMS]):
            subprocess.run(["cmake", *step], cwd=source, stdout=sys.stderr, check=True)
    return programs


def _git(*words):
    return subprocess.run(["git", "-C", ROOT, *words], stdout=subprocess.PIPE, check=True).stdout
