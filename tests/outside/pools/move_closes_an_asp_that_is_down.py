#!/usr/bin/python3
"""An ASP has sent ASP Down, and keeps its association. The operator then drains its STP by force. A peer of M3UA "keeps
its association", and must be able to come up at the other STP. In the control it has sent only ASP Inactive.
"""
import time

from ends import M3UA, m3ua
from lab import ONE, PEER, TWO, activate, main


def play(lab, control):
    guests = {each: lab.guest(each) for each in (ONE, TWO, PEER)}
    ends = {each: guests[each].end() for each in guests}
    for each in ONE, TWO:
        lab.osmo_stp(ends[each], each, [3001])
    lab.pair(2905)
    peer = ends[PEER]
    peer.dial(PEER, 3001, 2905)
    assert activate(peer, 3001, 1)
    peer.send(3001, m3ua(0x0402 if control else 0x0302), M3UA)
    time.sleep(3)
    (name,) = [name for name, count in lab.backends("peers").items() if count]
    lab.command("backends", "drain", name, "--force")
    time.sleep(3)
    print(*lab.said("pool_closes"), sep="\n")
    return bool(peer.events("down"))


main(play)
