"""Who is where, in the tests that have one gateway and one guest."""

import contextlib
import os
import re
import select
import subprocess
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
BIN = Path(os.environ["HITLESS_BIN"])
GATEWAY, GUEST, GUEST_OTHER = "192.0.2.99", "192.0.2.10", "192.0.2.20"
GATEWAY6, GUEST6, GUEST_OTHER6 = "2001:db8::a", "2001:db8::10", "2001:db8::20"
CONTROL_PORT = 7000
APPLICATIONS = 48
TIMEOUT_S = 20


def eventually(condition, timeout_s=TIMEOUT_S):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline, "it did not happen in time"
        time.sleep(0.01)
    return result


@contextlib.contextmanager
def aborts_lost():
    """The guest's. It also answers with one whatever the gateway sends to an association that it has closed."""
    rule = "add table inet cut; add chain inet cut in { type filter hook input priority 0; }; add rule inet cut in meta l4proto sctp @th,96,8 6 drop"
    subprocess.run(["/usr/sbin/nft", rule], check=True)
    try:
        yield
    finally:
        subprocess.run(["/usr/sbin/nft", "delete table inet cut"], check=True)


class Running(subprocess.Popen):
    """`hitless exec` with a program."""

    def __init__(self, command, counters):
        super().__init__(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        self._counters = counters
        self._output = b""

    def tell(self, text):
        self.stdin.write(text.encode() + b"\n")

    def signal_program(self, number):
        os.kill(int(Path(f"/proc/{self.pid}/task/{self.pid}/children").read_text()), number)

    def read_through(self, mark):
        while mark not in self._output:
            assert select.select([self.stdout], [], [], TIMEOUT_S)[0], self._output
            more = self.stdout.read(1 << 16)
            assert more, self._output
            self._output += more
        read, _, self._output = self._output.partition(mark)
        return read

    def counters(self):
        """Once it has ended."""
        self.wait(TIMEOUT_S)
        found = re.findall(r"^hitless_exec_(\w+)_total\S* (\d+)$", self._counters.read_text(), re.MULTILINE)
        return {name: int(value) for name, value in found}
