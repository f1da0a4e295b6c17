#!/usr/bin/python3
"""ASPs send to echoing backends through random faults. Each DATA must be read once, in order, or listed. SEED=N."""
import os
import random
import time

from ends import code_of, number_of
from lab import ONE, PEER, TWO, activate, main

PORTS = list(range(3001, 3021))


def data(end, kind, link=None):
    return [number_of(each.data) for each in end.events(kind, link) if code_of(each.data) == 0x0101]


def play(lab, control):
    dice = random.Random(os.environ.get("SEED", "1"))
    guests = {each: lab.guest(each) for each in (ONE, TWO, PEER)}
    servers, ever = {}, []

    def serve(address):
        servers[address] = guests[address].end()
        servers[address].listen(address, 2905, "m3ua_echo")
        servers[address].set(keeps=12)
        ever.append(servers[address])

    def upset_pair():
        how, node = dice.choice(["nothing", "switchover", "kill"]), lab.primary()
        if how == "switchover":
            lab.command("switchover", "--force")
        elif how == "kill":
            lab.stop(node)
            time.sleep(1)
            lab.start(node)
        return how

    serve(ONE), serve(TWO)
    lab.pair(2905, pool="retain_ms = 1000")
    peers = guests[PEER].end()
    peers.set(keeps=12)
    for port in PORTS:
        peers.dial(PEER, port, 2905)
        assert activate(peers, port, port)
    peers.load(PORTS, 400, 600, "(m3ua_data(1, 1, 2, n, 300), M3UA, 1)")
    for _ in range(0 if control else int(os.environ.get("ROUNDS", 5))):
        (name,) = [name for name, count in lab.backends("peers").items() if count]
        address, how = name.split(":")[0], dice.choice(["kill", "hang", "slow", "cut", "drain"])
        story = [how]
        if how in ("hang", "slow"):
            servers[address].set(reads=how == "slow", read_gap=0.01)
            time.sleep(dice.uniform(1, 6))
            story.append(upset_pair())
            lab.await_pair()
            time.sleep(dice.uniform(1, 9))
        if how == "cut":
            guests[address].cut()
        if how == "drain":
            lab.command("backends", "drain", name, "--force")
            lab.command("backends", "resume", name)
        else:
            servers[address].kill()
        time.sleep(dice.choice([0, 0.1, 0.3, 4.2]))
        story.append(upset_pair())
        time.sleep(6 if how == "cut" else dice.random())
        guests[address].cut(False)
        if how != "drain":
            serve(address)
        lab.await_pair()
        time.sleep(11)
        print(story, lab.backends("peers"), len(peers.events("down")))
    peers.set(timers=[])
    time.sleep(4)
    read = [number for end in ever for number in data(end, "got")]
    gone = set(data(peers, "sent")) - set(read) - {number_of(each["payload"]) for each in lab.export()[1]}
    rows = [data(end, "got", port) for end in (peers, *ever) for port in PORTS]
    is_sound = len(read) == len(set(read)) and all(row == sorted(set(row)) for row in rows)
    print(f"Read {len(read)}; once and in order: {is_sound}; gone: {len(gone)} {sorted(gone)[:5]}.")
    for port in PORTS:
        if its := sorted(each for each in gone if PORTS[each % len(PORTS)] == port):
            print(f"Of port {port}, {len(its)} are gone: {its[0]} to {its[-1]}.")
    print(*lab.said("pool_")[:4], sep="\n")
    return bool(gone or not is_sound or peers.events("down"))


main(play)
