"""A program that keeps a ledger is killed again and again under load. Nobody learns of work that is undone.

LEDGER_KILLS and LEDGER_RATE make the long runs.
"""

import collections
import os
import random
import re
import socket
import threading
import time

import hitless
import pytest
from lab import TIMEOUT_S, eventually
from test_processes import compiled

KILLS, RATE = int(os.environ.get("LEDGER_KILLS", 15)), int(os.environ.get("LEDGER_RATE", 2000))
# It echoes numbers. It enters an odd one before it answers, and an even one afterwards, as having been sent.
PROGRAM = r"""
#include <arpa/inet.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char** words) {
  struct sockaddr_in any = {AF_INET, htons(atoi(words[1]))};
  struct sockaddr_in clerk = {AF_INET, htons(atoi(words[1]) + 1), htonl(INADDR_LOOPBACK)};
  int door = socket(AF_INET, SOCK_STREAM, IPPROTO_SCTP), file = open(LEDGER, O_RDWR | O_APPEND), line;
  FILE* stream = fdopen(file, "a");
  volatile char* counts;
  char entry[20] = {};
  OPEN;
  bind(door, (void*)&any, sizeof any), listen(door, 9);
  for (int ours = accept(door, 0, 0), size; (size = read(ours, entry, sizeof entry)) > 0;) {
    if (atoi(entry) % 2 == 0 && write(ours, entry, size) < 0) break;
    ENTER;
    if (atoi(entry) % 2 == 1) write(ours, entry, size);
  }
}
"""
WAYS = {
    "write": ("", "write(file, entry, size)"),
    "stdio": ("", "fputs(entry, stream), fflush(stream)"),
    "raw": ("", "syscall(SYS_write, file, entry, size)"),
    "tcp": (
        "connect(line = socket(AF_INET, SOCK_STREAM, 0), (void*)&clerk, sizeof clerk)",
        "send(line, entry, size, 0)",
    ),
    "mapping": ("ftruncate(file, 1 << 22), counts = mmap(0, 1 << 22, 3, MAP_SHARED, file, 0)", "++counts[atoi(entry)]"),
    "stdout": ("", "fputs(entry, stdout), fflush(stdout)"),
    "output": ("", "fputs(entry, stderr)"),
}


def keep_for_callers(door, ledger):
    """One program at a time calls. The last may not be accepted before its predecessor's entries are in."""
    while True:
        try:
            caller = door.accept()[0]
        except OSError:
            return
        with caller, open(ledger, "ab", buffering=0) as file:
            while text := caller.recv(1 << 16):
                file.write(text)


def entries_of(way, ledger, programs):
    if way == "mapping":
        return [number for number, count in enumerate(ledger.read_bytes().rstrip(b"\0")) for _ in range(count)]
    written = (each.output() if way == "stdout" else each.log().encode() for each in programs)
    text = b"".join(written) if way in ("stdout", "output") else ledger.read_bytes()
    return [int(each) for each in re.findall(rb"^(\d+)$", text, re.MULTILINE)]


class Load(threading.Thread):
    def __init__(self, peer, association):
        super().__init__(daemon=True)
        self.peer, self.association = peer, association
        self.sent, self.answers, self.is_sending, self.is_over = 0, [], True, False

    def run(self):
        began = time.monotonic()
        while not self.is_over:
            # After a gap the backlog drains first, so that each kill meets the program at the stated rate.
            began = max(began, time.monotonic() - (self.sent + 20) / RATE)
            last = self.answers[-1] if self.answers else 0
            while self.is_sending and self.sent < min((time.monotonic() - began) * RATE, last + 200):
                self.peer.send(self.association, b"%d\n" % (1_000_000 + self.sent))
                self.sent += 1
            for event in self.peer.client.receive(0.0005):
                if isinstance(event, hitless.Message):
                    self.answers.append(int(event.payload) - 1_000_000)


@pytest.mark.parametrize("way, how", [*((way, "crash") for way in WAYS), ("write", "kill"), ("mapping", "kill")])
def test_no_entry_is_made_twice_and_each_message_that_is_cut_short_is_listed(
    run, peer, port, aside, tmp_path, way, how
):
    """A kill ends the sidecar too."""
    ledger = tmp_path / "ledger"
    ledger.touch()
    binary = compiled(
        tmp_path, PROGRAM, f'-DLEDGER="{ledger}"', "-DOPEN=%s" % WAYS[way][0], "-DENTER=%s" % WAYS[way][1]
    )
    with socket.create_server(("127.0.0.1", port + 1)) as door:
        threading.Thread(target=keep_for_callers, args=(door, ledger), daemon=True).start()
        programs = [run(binary)]
        load = Load(peer, peer.connect(port))
        load.start()
        try:
            for _ in range(KILLS):
                target = len(load.answers) + 50
                eventually(lambda: len(load.answers) >= target)
                time.sleep(random.uniform(0, 0.05))
                getattr(programs[-1], how)()
                programs.append(run(binary))
            target = load.sent + 10
            eventually(lambda: load.sent >= target)
            load.is_sending = False
            time.sleep(0.01)
            eventually(lambda: load.answers[-1] == load.sent - 1)
            eventually(lambda: 1_000_000 + load.sent - 1 in entries_of(way, ledger, programs))
        finally:
            # An accept that goes on waiting is restarted after a pause, on the next case's socket of that number.
            door.shutdown(socket.SHUT_RDWR)
            load.is_over = True
            load.join(TIMEOUT_S)
    entries = [each - 1_000_000 for each in entries_of(way, ledger, programs)]
    answered, entered = set(load.answers), set(entries)
    listed = {int(each) - 1_000_000 for each in aside.payloads()}
    print(f"{way}: {load.sent} messages, {KILLS} kills, {len(listed)} listed")
    assert load.answers == sorted(answered)
    assert [number for number, count in collections.Counter(entries).items() if count > 1] == []
    assert [each for each in entered - answered if each % 2 == 0] == []
    assert [each for each in answered - entered if each % 2 == 1] == []
    assert set(range(load.sent)) - (answered & entered) <= listed
    assert len(listed) <= (0 if way == "output" else (200 if (way, how) == ("mapping", "kill") else 3) * KILLS)
