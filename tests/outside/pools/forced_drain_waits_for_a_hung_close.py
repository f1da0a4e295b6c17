#!/usr/bin/python3
"""A collector hangs while its SCTP answers. A client sends it 3,000 messages, and closes gracefully. The operator gives
`drain --force`, as proxy.md says for a hung program. It must end within 1 s and `dead_after_ms`, and the rest must be
listed. --remove gives `remove`. In the control the client stays."""
import subprocess
import sys
import time

from ends import number_of, word
from lab import ONE, PEER, main, wait

COUNT = 3000


def play(lab, control):
    guests = {each: lab.guest(each) for each in (ONE, PEER)}
    server, peer = guests[ONE].end(), guests[PEER].end()
    server.listen(ONE, 5000)
    server.set(keeps=8), peer.set(keeps=8)
    lab.pair(5000, backends=(ONE,))
    peer.dial(PEER, 3001, 5000)
    wait(lambda: server.events("up", 3001))
    server.set(reads=False)
    for number in range(COUNT):
        peer.send(3001, bytes(246) + word(number), 99)
    wait(lambda: len(peer.events("sent")) == COUNT)
    control or peer.close(3001)
    time.sleep(3)
    words = ["remove", f"{ONE}:5000"] if "--remove" in sys.argv else ["drain", f"{ONE}:5000", "--force"]
    began = time.monotonic()
    try:
        done = lab.command("backends", *words)
        print(f"It exits with {done.returncode} after {time.monotonic() - began:.0f} s.", done.stdout, done.stderr)
    except subprocess.TimeoutExpired as error:
        print("It has not returned after 90 s.", error.stdout, error.stderr)
    time.sleep(20 * (time.monotonic() < began + 60))
    print(lab.command("backends").stdout)
    head, listed = lab.export()
    known = {number_of(each.data) for each in server.events("got")} | {number_of(each["payload"]) for each in listed}
    print(COUNT - len(known), "are neither read nor listed.", head)
    return len(known) < COUNT


main(play)
