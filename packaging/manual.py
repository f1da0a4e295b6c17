#!/usr/bin/python3
"""Copies the manual into FOLDER, with every file that it links to, in the layout of the source.

    packaging/manual.py FOLDER

Those files have links of their own. One whose target is not copied becomes the target's path in the source.
"""

import re
import shutil
import sys
from pathlib import Path

_ROOT = Path(__file__).resolve().parents[1]
_LINK = re.compile(r"^```.*?^```|\[([^\]\n]+)\]\(([^):\s#]+)(?:#[^)\s]*)?\)", re.MULTILINE | re.DOTALL)


def _target(page: Path, link: re.Match[str]) -> Path:
    return (page.parent / link[2]).resolve()


def _files_of(path: Path) -> set[Path]:
    return {each for each in (path, *path.rglob("*")) if each.is_file() and "__pycache__" not in each.parts}


def _manual() -> set[Path]:
    pages = [_ROOT / "README.md", _ROOT / "CHANGELOG.md", *(_ROOT / "docs").rglob("*.md")]
    linked = [_target(page, link) for page in pages for link in _LINK.finditer(page.read_text()) if link[2]]
    return set(pages).union(*map(_files_of, linked))


def _without_dead_links(page: Path, present: set[Path]) -> str:
    def checked(link: re.Match[str]) -> str:
        if not link[2] or _target(page, link) in present:
            return link[0]
        return f"{link[1]} (`{_target(page, link).relative_to(_ROOT)}` in the source)"

    return _LINK.sub(checked, page.read_text())


def main(folder: Path) -> None:
    files = _manual()
    present = files.union(*(file.parents for file in files))
    for file in files:
        copy = folder / file.relative_to(_ROOT)
        copy.parent.mkdir(parents=True, exist_ok=True)
        if file.suffix == ".md":
            copy.write_text(_without_dead_links(file, present))
        else:
            shutil.copyfile(file, copy)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
