"""What every role has on its machine: a stand-in for the sandbox's host, and notes for gather.py."""

import json
import time
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any

from ..setting import Setting
from ..site.disk import FolderDisk
from ..site.program import Program


@dataclass
class Here:
    """Takes the place of a Host: this machine itself."""

    name: str
    disk: FolderDisk | None = None
    behind = None
    programs: list[Program] = field(default_factory=list)

    @staticmethod
    def start(program: Program) -> None:
        program.start()


class Notes:
    """What one launch of one role has to tell the judge. Each line is written at once, as the power may go."""

    def __init__(self, setting: Setting, role: str) -> None:
        self._path = setting.path(f"notes/{role}-{time.time_ns()}.jsonl")

    def add(self, **note: object) -> None:
        with open(self._path, "a") as file:
            print(json.dumps(note), file=file)

    def add_crashes(self, programs: Iterable[Program]) -> None:
        for program in programs:
            while program.crashes:
                self.add(failure=program.crashes.pop(0))


def read_notes(setting: Setting) -> list[dict[str, Any]]:
    return [json.loads(line) for path in setting.folder.glob("notes/*.jsonl") for line in path.read_text().splitlines()]
