#!/usr/bin/python3
"""A pool of the last release (OLD, a built checkout) has spread its M3UA peers, and rolls to this one under load.

No peer may be moved or closed, and each message comes back once and in order. What the old pool had listed stays so.
A backend then dies, to show that the stored transcripts still replay. --control rolls to the same release.
"""
import os
import signal
import time
from pathlib import Path

from ends import M3UA, code_of, m3ua_data
from lab import ONE, PEER, THREE, TWO, activate, main

PORTS = list(range(4001, 4009))


def play(lab, control):
    guests = {each: lab.guest(each) for each in (ONE, TWO, THREE, PEER)}
    ends = {each: guests[each].end() for each in guests}
    for address in ONE, TWO, THREE:
        ends[address].listen(address, 2905, "m3ua_echo")
    new, lab.hitless = lab.hitless, Path(os.environ["OLD"]) / "build/bin/hitless"
    lab.pair(2905, (ONE, TWO, THREE))
    peers = ends[PEER]
    for port in PORTS:
        peers.dial(PEER, port, 2905)
        assert activate(peers, port, 1)
        peers.send(port, m3ua_data(1, 1, 2, 1 << 30 | port), M3UA, 1)
    time.sleep(1), ends[THREE].kill(), time.sleep(3)
    listed = {each["name"] for each in lab.export()[1]}
    before, seen = lab.backends("peers"), {each: len(ends[each].events()) for each in (ONE, TWO)}
    assert listed and before[f"{ONE}:2905"] and before[f"{TWO}:2905"]
    peers.load(PORTS, 400, 20, "(m3ua_data(1, 1, 2, n), M3UA, 1)")
    began, first = time.monotonic(), lab.primary()
    lab.hitless = lab.hitless if control else new
    for node in sorted("ab", key=lambda each: each == first):
        time.sleep(2)
        lab.stop(node, signal.SIGTERM), lab.start(node), lab.await_pair()
        for _ in range(2 if node != first else 0):  # Each release loads what the other has stored.
            assert lab.command("switchover").returncode == 0
            time.sleep(2), lab.await_pair()
    time.sleep(max(0, began + 22 - time.monotonic()))
    data = lambda kind, port: [e.data for e in peers.events(kind, port) if code_of(e.data) == 0x0101]  # noqa: E731
    wrong = [port for port in PORTS if data("sent", port) != data("got", port)]
    moved = [e.link for each in seen for e in ends[each].events()[seen[each] :] if e.kind == "down" and e.link in PORTS]
    kept = {each["name"] for each in lab.export()[1]} == listed
    print(f"Peers before: {before}, and after: {lab.backends('peers')}. Moved: {moved}. With wrong echoes: {wrong}.")
    print("The list is as it was:", kept, "and `status` exits with", lab.command("status").returncode)
    ends[ONE].kill(), time.sleep(4)
    print("After a kill:", lab.backends("peers"), len(peers.events("down")), "peers were closed.")
    return bool(moved or wrong or not kept or peers.events("down"))


main(play)
