"""Copies standard input to a guest's console, a FIFO, and sees to it that the guest notices.

User-mode Linux can lose the interrupt for console input that arrives together with a packet, and the input then waits
for the next. So whatever has not been read after a moment is taken back and written again, which interrupts anew.
"""

import os
import select
import sys

MOMENT_S = 0.001
END_OF_FILE = b"\x04"
CHUNK = 4096


def main(fifo):
    console = os.open(fifo, os.O_RDWR | os.O_NONBLOCK)
    sources = [sys.stdin.fileno()]
    unread = False
    while True:
        if unread:
            select.select([], [], [], MOMENT_S)
            try:
                os.write(console, os.read(console, CHUNK))
            except BlockingIOError:
                unread = False
        elif select.select(sources, [], [])[0]:
            text = os.read(sources[0], CHUNK)
            if not text:
                sources.clear()
            os.write(console, text or END_OF_FILE)
            unread = True


if __name__ == "__main__":
    main(sys.argv[1])
