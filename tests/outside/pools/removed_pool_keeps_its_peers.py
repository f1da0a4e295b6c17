#!/usr/bin/python3
"""A pool is renamed in both files, and the machines are restarted in turn. "A pool that has left the file
closes its peers", so an ASP must be closed or served. --control reloads. --remove gives the port to an application.
"""
import signal
import sys
import time
from pathlib import Path

from ends import M3UA, code_of, m3ua_data
from lab import ONE, PEER, activate, main


def edit(text):
    if "--remove" not in sys.argv:
        return text.replace("[pool.servers]", "[pool.stps]").replace('pool = "servers"', 'pool = "stps"')
    text = text.replace("[pool.servers]", '[[application]]\nname = "stp"').replace("backends =", "# backends =")
    return text.replace('pool = "servers"', 'application = "stp"')


def play(lab, control):
    guests = {each: lab.guest(each) for each in (ONE, PEER)}
    server, peer = guests[ONE].end(), guests[PEER].end()
    server.listen(ONE, 2905, "m3ua_echo")
    lab.pair(2905, backends=(ONE,))
    peer.dial(PEER, 3001, 2905)
    assert activate(peer, 3001, 1)
    if control:
        lab.reload(edit)
    for node in () if control else sorted("ab", key=lab.primary().__eq__):
        path = Path(f"site/{node}/hitless.toml")
        path.write_text(edit(path.read_text()))
        lab.stop(node, signal.SIGTERM)
        lab.start(node)
        time.sleep(8)
    time.sleep(10)
    for number in range(100):
        peer.send(3001, m3ua_data(1, 1, 2, number), M3UA, 1)
    time.sleep(15)
    sent = sum(code_of(each.data) == 0x0101 for each in peer.events("sent"))
    got = sum(code_of(each.data) == 0x0101 for each in server.events("got"))
    print(f"The ASP has sent {sent} DATA, and the backend has got {got}. Closes:", len(peer.events("down")))
    print(
        *(each for each in lab.command("status").stdout.splitlines() if "epoch" in each or "servers" in each), sep="\n"
    )
    return sent != got and not peer.events("down")


main(play)
