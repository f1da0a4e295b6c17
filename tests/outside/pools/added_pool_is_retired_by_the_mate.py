#!/usr/bin/python3
"""A second pool is added to both files, and the primary is reloaded. An ASP connects. The primary then crashes before
the other machine's reload, which follows 10 s later. The ASP must keep its association. --control reloads first.
"""
import time
from pathlib import Path

from ends import M3UA, code_of, m3ua_data
from lab import ONE, PEER, activate, main

MORE = f'\n[pool.stps]\nbackends = ["{ONE}:2905"]\n[[listener]]\nport = 2905\ntransport = "ip"\npool = "stps"\n'


def play(lab, control):
    guests = {each: lab.guest(each) for each in (ONE, PEER)}
    server, stp, peer = guests[ONE].end(), guests[ONE].end(), guests[PEER].end()
    server.listen(ONE, 5000, "echo")
    stp.listen(ONE, 2905, "m3ua_echo")
    lab.pair(5000, backends=(ONE,))
    first = lab.primary()
    second = "b" if first == "a" else "a"
    for node in "ab":
        path = Path(f"site/{node}/hitless.toml")
        path.write_text(path.read_text() + MORE)
    print(lab.command("reload", node=first).stdout)
    time.sleep(3)
    peer.dial(PEER, 3001, 2905)
    assert activate(peer, 3001, 1)
    time.sleep(3)
    print(lab.command("status").stdout)
    if control:
        print(lab.command("reload", node=second).stdout)
        time.sleep(3)
    lab.stop(first)
    time.sleep(1)
    for number in range(100):
        peer.send(3001, m3ua_data(1, 1, 2, number), M3UA, 1)
    time.sleep(9)
    print(lab.command("reload", node=second).stdout)
    time.sleep(8)
    echoed = sum(code_of(each.data) == 0x0101 for each in peer.events("got"))
    print(f"{echoed} of 100 were echoed. The ASP's association ended by", [each.data for each in peer.events("down")])
    print(*lab.said("pool_", "backend_")[-6:], sep="\n")
    return bool(peer.events("down")) or echoed != 100


main(play)
