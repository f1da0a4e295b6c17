"""Which machines the script has harmed since the pair was last whole.

A pair that is unprotected is excused for what the next fault ends. So it must not earn that excuse by itself, as it
would by dropping a standby to which nothing has happened.
"""

import os
import re
from collections.abc import Iterable, Sequence

# Steps that the pair must bear without losing its protection.
BORNE = """read listen link_rate lossy_link switchover kill_application end_program pause_application caught_up
    peer_aborts look logs expect if_protected tells intrude""".split()
# Of those, these may move the role. An application that falls silent looks like one that the primary has lost.
MOVING_THE_ROLE = "switchover kill_application end_program pause_application".split()
# These may cost the protection, but not the standby.
BESIDE_THE_STANDBY = "kill_arbiter squeeze disk hostile".split()
# These harm only the machines that they name. Any other step counts as harming all.
AIMED = "kill crash term terminate ask gone start power off on pause stop cont".split()


class Health:
    def __init__(self, folder: str, nodes: Sequence[str]) -> None:
        self._logs = {node: f"{folder}/{node}.log" for node in nodes}
        self._watched: dict[str, int] = {}  # each node whose mate is healthy, with how far its log has been read
        self._drops: list[str] = []
        self.is_unharmed = False
        self.must_keep_roles = True  # Nothing in this fault has given them a reason to move.
        self.restore()

    def restore(self) -> None:
        self._watched = {node: os.path.getsize(log) for node, log in self._logs.items()} | self._watched
        self.is_unharmed = True

    def note_step(self, method: str, words: Iterable[str]) -> None:
        self.must_keep_roles &= method in BORNE and method not in MOVING_THE_ROLE
        if method in BORNE:
            return
        self.is_unharmed = False
        if method in BESIDE_THE_STANDBY:
            return
        self._read_logs()
        harmed = set(self._logs) & set(words) if method in AIMED else set(self._logs)
        self._watched = {node: offset for node, offset in self._watched.items() if harmed <= {node}}

    def take_drops(self) -> list[str]:
        """The lines in which a primary has dropped a healthy standby."""
        self._read_logs()
        drops, self._drops = self._drops, []
        return drops

    def _read_logs(self) -> None:
        for node, offset in self._watched.items():
            with open(self._logs[node], "rb") as log:
                log.seek(offset)
                self._drops += re.findall(".*Dropped the standby.*", log.read().decode(errors="replace"))
                self._watched[node] = log.tell()
