#!/usr/bin/env python3
"""osmo-stp runs with the options of packaging/osmo-stp.conf. It drops DATA 0 to 9, for which it has no route yet. The
destination then comes up, and gets 10 to 19 of the same stream. 3 s later the STP is killed, and its successor starts.
The destination must not now get 0 to 9, behind 19. With --stop it is a planned restart, during which that happens.
The control leaves the kill out."""

import sys
import time

import kit
import m3ua

UNIT = (kit.ROOT / "packaging/osmo-stp.conf").read_text()
OPTIONS = UNIT.split("/hitless-exec ")[-1].split("-- /usr")[0].split()


def case(site):
    site.pair()
    first, peer = site.stp(*OPTIONS).owns(), kit.End()
    sender = m3ua.Asp(peer, kit.wait, 1, 6001)
    began = time.monotonic()
    if "--stop" in sys.argv and not kit.CONTROL:
        sender.data(99, 99)  # Nobody has that point code.
        time.sleep(0.5)
        first.terminate()
        kit.wait(lambda: first.poll() is not None, 45, must=False)
    for serial in range(10):
        sender.data(2, serial)
    time.sleep(0.5)
    if first.poll() is not None:
        first = site.stp(*OPTIONS).owns()
        time.sleep(2)
    receiver = m3ua.Asp(peer, kit.wait, 2, 6002)
    for serial in range(10, 20):
        sender.data(2, serial)
    kit.wait(lambda: len(receiver.got(m3ua.DATA)) >= 10)
    time.sleep(3)
    if not kit.CONTROL:
        first.stop() if "--stop" in sys.argv else first.crash()
        print(f"the first STP ended after {time.monotonic() - began:.0f} s")
        site.stp(*OPTIONS).owns()
    time.sleep(4)
    serials = [m3ua.fields(each)[2] for each in receiver.got(m3ua.DATA)]
    print("options", OPTIONS, "; the destination got", serials, "; listed", len(site.export()))
    return serials != sorted(serials)


kit.main(case)
