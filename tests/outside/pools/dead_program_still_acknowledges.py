#!/usr/bin/python3
"""A backend is cut off for 8 s, which is less than its dead_after_ms here, and its program is killed meanwhile.

Its kernel keeps each leg that has unacknowledged sends until its backed-off timer fires. Until then it acknowledges and
discards what comes, with an open window, so the copies expire. retain_ms is 1000. --control leaves it at 60000.
"""
import time

from ends import code_of, number_of
from lab import ONE, PEER, TWO, activate, main

PORTS = list(range(3001, 3011))


def data(end, kind):
    return {number_of(each.data) for each in end.events(kind) if code_of(each.data) == 0x0101}


def play(lab, control):
    guests = {each: lab.guest(each) for each in (ONE, TWO, PEER)}
    ends = {each: guests[each].end() for each in guests}
    peers = ends[PEER]
    for address in ONE, TWO:
        ends[address].listen(address, 2905, "m3ua")
    lab.pair(2905, pool=f'balance = "together"\ndead_after_ms = 10000\nretain_ms = {60000 if control else 1000}')
    for port in PORTS:
        peers.dial(PEER, port, 2905)
        assert activate(peers, port, port)
    at_work, other = sorted((ONE, TWO), key=lambda each: not ends[each].events("got"))
    peers.load(PORTS, 100, 45, "(m3ua_data(1, 1, 2, n, 100), M3UA, 1)")
    guests[at_work].cut()
    ends[at_work].run(f"for port in {PORTS}: self.send(port, m3ua_data(1, 1, 2, 0), M3UA, 1)")
    time.sleep(0.2)
    ends[at_work].kill()
    time.sleep(7.8)
    guests[at_work].cut(False)
    time.sleep(45)
    listed = {number_of(each["payload"]) for each in lab.export()[1]}
    read = data(ends[at_work], "got") | data(ends[other], "got")
    gone = data(peers, "sent") - read - listed
    print(f"{len(read)} DATA are read, {len(listed)} listed, and {len(gone)} neither.", lab.backends("peers"))
    return bool(gone)


main(play)
