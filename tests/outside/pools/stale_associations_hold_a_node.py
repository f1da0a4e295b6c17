#!/usr/bin/python3
"""A radio node with two associations fails over to another address, and sets up anew. Its healthy core closes the two
former associations. The proxy then moves the new one too, and holds it for as long as the dead ones last.

--control: the node has had only one association.
"""
import time

from ends import NG_SETUP, NGAP, ngap
from lab import ONE, PEER, THREE, main, wait

NODE = (27, bytes.fromhex("0099f9075000000001"))


def play(lab, control):
    guests = {each: lab.guest(each) for each in (ONE, THREE, PEER)}
    core, former, node = (guests[each].end() for each in (ONE, PEER, THREE))
    core.listen(ONE, 38412, "ngap")
    lab.pair(38412, backends=(ONE,))
    for end in former, node:
        end.set(role="ngap")
    for port, opening in [(5000, NG_SETUP), (5001, ngap(0, 35, NODE))][: 1 if control else 2]:
        former.dial(PEER, port, 38412)
        former.send(port, opening, NGAP)
        wait(lambda: former.events("got", port))
    time.sleep(1)
    guests[PEER].cut()
    node.dial(THREE, 5002, 38412)
    node.send(5002, NG_SETUP, NGAP)
    wait(lambda: node.events("got"))
    began = time.time()
    for port in 5000, 5001:
        core.close(port)
    for ue in range(1, 61):
        node.send(5002, ngap(0, 15, (85, bytes([0, ue]))), NGAP, 1)
        time.sleep(1)
    served = [each.data[-1] for each in core.events("got", 5002) if each.data[1] == 15]
    print(f"One UE has attached each second. Of 60, the core has seen {len(served)}: {served[:4]} ...")
    print("The node got:", [(round(each.time - began, 1), each.data[:2].hex()) for each in node.events("got")[1:]])
    print("Its leg ended at", [round(each.time - began, 1) for each in core.events("down", 5002)], node.events("down"))
    print(*lab.said("pool_")[:4], sep="\n")
    return len(served) < 60


main(play)
