#!/usr/bin/python3
"""Before work on the network, the operator raises dead_after_ms to 30 s and reloads both machines. The only backend is
then cut off for 8 s, which its quiet peer must outlast. --control has 30 s in the file from the start.
--lower goes from 30 s to 4 s and cuts the backend for good: its ASP must be at the other one 15 s later.
"""
import sys
import time

from lab import ONE, PEER, TWO, activate, main, wait


def play(lab, control):
    lowers = "--lower" in sys.argv
    backends = (ONE, TWO) if lowers else (ONE,)
    before, after = (f"dead_after_ms = {each}" for each in ((30000, 4000) if lowers else (4000, 30000)))
    guests = {each: lab.guest(each) for each in (*backends, PEER)}
    ends = {each: guests[each].end() for each in guests}
    for each in backends:
        ends[each].listen(each, 2905, "m3ua_echo")
    lab.pair(2905, backends=backends, pool=after if control else before)
    peer = ends[PEER]
    peer.dial(PEER, 3001, 2905)
    assert activate(peer, 3001, 1) if lowers else wait(lambda: ends[ONE].events("up", 3001))
    if not lowers:
        peer.send(3001, b"hello", 99)
        wait(lambda: ends[ONE].events("got"))
    lab.reload(lambda text: text.replace(before, after))
    time.sleep(17)
    at_work, *others = sorted(backends, key=lambda each: not ends[each].events("got"))
    guests[at_work].cut()
    began = time.time()
    if lowers:
        wait(lambda: ends[others[0]].events("got"), 60, must=False)
        print(f"The ASP was moved after {time.time() - began:.1f} s.")
        return time.time() - began > 15
    time.sleep(8)
    guests[at_work].cut(False)
    time.sleep(5)
    print(*lab.said("backend_down", "pool_closes", "pool_refuses"), sep="\n")
    print("The peer was closed after", [round(each.time - began, 1) for each in peer.events("down")], "s")
    return bool(peer.events("down"))


main(play)
