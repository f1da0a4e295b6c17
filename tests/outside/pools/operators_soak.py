#!/usr/bin/python3
"""Diameter clients send through a pool, while backends and gateways fail and the operator changes the pool and feeds.
Each request is answered once or listed, is read without the T flag at most once, and keeps its stream's order. SEED and
ROUNDS choose the run. Raise LIMIT with them. UPSETS may add both and skip. KIND=m3ua has ASPs and echoing backends.
"""
import collections
import json
import os
import random
import signal
import time

from ends import code_of, command_of, hop_of, number_of
from lab import ONE, PEER, TWO, activate, main, open_diameter, wait

PORTS = list(range(3001, 3009))
IS_M3UA = os.environ.get("KIND") == "m3ua"
PORT = 2905 if IS_M3UA else 3868
LATE = """
def late(name, data, *how, self=self, queue=collections.deque()):
    queue.append((time.time() + 0.05 * (command_of(data) == 272), name, self.links[name], data, how))
    self.queue = queue
def step(self=self):
    while getattr(self, "queue", None) and self.queue[0][0] <= time.time():
        _, name, link, data, how = self.queue.popleft()
        if self.links.get(name) is link:
            self.as_diameter(name, data, *how)
    return True
self.as_late = late; self.timers.append(step)
"""


def number(data):
    if IS_M3UA:
        return number_of(data) if code_of(data) == 0x0101 else None
    return hop_of(data) if command_of(data) == 272 else None


def play(lab, control):
    dice = random.Random(os.environ.get("SEED", "1"))
    guests = {each: lab.guest(each) for each in (ONE, TWO, PEER)}
    servers, ever, fed, stories = {}, [], collections.Counter(), []

    def serve(address):
        servers[address] = guests[address].end()
        servers[address].run(LATE)
        servers[address].listen(address, PORT, "m3ua_echo" if IS_M3UA else "late")
        servers[address].set(keeps=20)
        ever.append(servers[address])

    def upset_pair():
        how, node = (
            dice.choice(os.environ.get("UPSETS", "nothing switchover kill pause standby").split()),
            lab.primary(),
        )
        if how == "both":
            lab.processes["a"].kill(), lab.processes["b"].kill(), time.sleep(dice.choice([0.5, 5]))
            lab.start("a"), lab.start("b")
        elif how == "skip":
            lines = lab.command("mailbox", "export", "-a", "servers", "--waiting").stdout.splitlines()
            for each in [each for each in map(json.loads, lines) if each["peer_address"] == PEER][-30::10]:
                lab.command("mailbox", "skip", "-a", "servers", "--name", each["name"])
        elif how == "switchover":
            lab.command("switchover", "--force")
        elif how == "pause":
            lab.processes[node].send_signal(signal.SIGSTOP)
            time.sleep(dice.choice([0.3, 0.6, 2]))
            lab.processes[node].send_signal(signal.SIGCONT)
        elif how != "nothing":
            node = node if how == "kill" else "ab".replace(node, "")
            lab.stop(node), time.sleep(1), lab.start(node)
        return how

    def feed():
        def aside():
            lines = lab.command("mailbox", "export", "-a", "servers", "--set-aside").stdout.splitlines()
            return {each["name"]: each for each in map(json.loads, lines) if "payload" in each}

        chosen = list(aside().items())[:300]
        if chosen:
            lab.command("mailbox", "feed", "-a", "servers", "--force", "--name", ",".join(dict(chosen)))
            fed.update(number(bytes.fromhex(item["payload"])) for _, item in chosen)

    serve(ONE), serve(TWO)
    lab.pair(PORT, pool="retain_ms = 2000\n" + os.environ.get("POOL", ""))
    peers = guests[PEER].end()
    peers.set(keeps=20)
    for port in PORTS:
        peers.dial(PEER, port, PORT) if IS_M3UA else None
        assert activate(peers, port, port) if IS_M3UA else open_diameter(peers, port)
    make = "m3ua_data(1, 1, 2, n + 1, 300), M3UA" if IS_M3UA else "request_of('c.client', n + 1, 300), DIAMETER"
    peers.load(PORTS, 300, 3000, f"({make}, 1 + n // 8 % 3)")
    for _ in range(int(os.environ.get("ROUNDS", 5))):
        name = dice.choice([name for name, count in lab.backends("peers").items() if count])
        address = name.split(":")[0]
        first = dice.choice(["well", "well", "hang", "slow", "deaf peers"])
        how = dice.choice(["kill", "kill", "cut", "drain", "remove", "reload"])
        story = [round(time.time() % 1000), first]
        if first in ("hang", "slow"):
            servers[address].set(reads=first == "slow", read_gap=0.02)
        peers.set(reads=first != "deaf peers")
        time.sleep(dice.uniform(0.2, 5) * (first != "well"))
        if dice.random() < 0.6:
            feed(), story.append("feed")
        if how == "cut":
            guests[address].cut()
        if how in ("kill", "cut"):
            servers[address].kill()
        elif how == "reload":
            lab.reload(lambda text: text.replace(f'"{name}"', f'"{address}:9"'))
        else:
            lab.command("backends", how, name, *["--force"] * (how == "drain"))
        time.sleep(dice.choice([0, 0.1, 0.3, 1, 4.2]))
        story += [how, upset_pair()]
        time.sleep(7 if how == "cut" else dice.random())
        guests[address].cut(False), peers.set(reads=True)
        lab.await_pair()
        wait(lambda: how == "kill" or not lab.backends("peers").get(name), 30, must=False)
        if how not in ("kill", "cut"):
            time.sleep(dice.random()), servers[address].kill(), time.sleep(0.2)
        serve(address)
        if how == "reload":
            lab.reload(lambda text: text.replace(f'"{address}:9"', f'"{name}"'))
        lab.command("backends", "resume", name)
        time.sleep(11 if how in ("kill", "cut") else 3)
        stories.append(story)
        print(story, lab.backends("peers"), len(peers.events("down")))
        if len(peers.events("down")) == len(PORTS):
            break
    peers.set(timers=[])
    time.sleep(4)

    def rows(end, kind):
        return [(number(each.data), each) for each in end.events(kind) if number(each.data)]

    sent, answers = dict(rows(peers, "sent")), collections.Counter(n for n, _ in rows(peers, "got"))
    read = [each for end in ever for each in rows(end, "got")]
    listed = {number(each["payload"]) for each in lab.export()[1]}
    plain = collections.Counter(n for n, each in read if IS_M3UA or not each.data[4] & 0x10)
    disorder = []
    for end in *ever, peers:
        last = {}
        for n, each in rows(end, "got"):
            if n not in fed:
                disorder += [n] * (n < last.get((each.link, each.stream), 0))
                last[each.link, each.stream] = n
    faults = {
        "gone": set(sent) - set(plain if IS_M3UA else answers) - listed,
        "answered twice": [n for n in answers if answers[n] > 1 + fed[n]],
        "read twice unflagged": [n for n in plain if plain[n] > 1 + fed[n]],
        "out of order": disorder,
        "astray": [
            n
            for n, each in read + rows(peers, "got")
            if n in sent and (each.link, each.stream) != (sent[n].link, sent[n].stream)
        ],
    }
    print(f"Sent {len(sent)}, read {len(read)}, answered {len(answers)}, fed {len(fed)}, listed {len(listed)}.")
    for what, numbers in faults.items():
        if numbers:
            print(
                what,
                len(numbers),
                [(n, round(sent[n].time % 1000, 1)) for n in sorted(numbers)[:: len(numbers) // 6 + 1] if n in sent],
            )
    print(*lab.said("pool_closes", "pool_commit")[:4], sep="\n")
    return bool(any(faults.values()) or peers.events("down"))


main(play)
