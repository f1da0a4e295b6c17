#!/usr/bin/python3
"""Radio nodes that reuse their identifiers at once go through random successions, on a network that loses packets.
One has two associations, and each sometimes reads nothing for a while.
No subscriber may get another's message, and all nodes are served at the end.

COUNT is the number of successions (40), and SEED draws them. Raise LIMIT with it. --exec and --s1ap: see Site.
"""
import collections
import os
import random
import time

from lab import PEER, Site, main, sh, wait
from ran import IGNORE, NGAP, elements_of

CHATTER = """
import random
def chatter(self=self, random=random):
    if self.reads and random.random() < 0.04 and len(self.ues) < 300:
        self.count = getattr(self, "count", 0) + 1
        self.attach(random.choice(list(self.links)), f"{min(self.links)}-{self.count}") if self.links else None
    if self.reads and self.ues and random.random() < 0.2:
        self.speak(random.choice(list(self.ues.values()))[2], ": up")
    return True
self.timers.append(chatter)
"""
ANSWERS = """
import random
def chatter(self=self, random=random):
    if self.ues and random.random() < 0.5:
        self.speak(random.choice(list(self.ues.values()))[2], ": down")
    return True
self.timers.append(chatter)
"""


def play(lab, control):
    site, draw = Site(lab), random.Random(int(os.environ.get("SEED", 1)))
    p, nodes, counts = site.p, [site.node, site.guest.end()], collections.Counter()
    nodes[1].set(role="node"), nodes[1].use(p.ppid)
    for node, link in zip(nodes, (5000, 6000)):
        node.dial(PEER, link, p.port), node.tell(link, p.setup(link)), wait(lambda: node.events("got", link))
    name = 27 if p is NGAP else 59
    nodes[0].dial(PEER, 5001, p.port), nodes[0].tell(
        5001, p.make("node update", (name, elements_of(p.setup(5000))[name], IGNORE))
    )
    wait(lambda: nodes[0].events("got", 5001))
    for node in nodes:
        node.set(is_one_node=True), node.run(CHATTER)
    for core in site.cores:
        core.run(ANSWERS)
    sh(
        f"""nft add table bridge loss; nft add chain bridge loss out '{{ type filter hook forward priority 0; }}'
           nft add rule bridge loss out ip daddr {PEER} ip protocol sctp numgen random mod 100 lt 2 drop
           nft add rule bridge loss out ip saddr {PEER} ip protocol sctp numgen random mod 100 lt 2 drop"""
    )

    def collect(end):
        for event in end.events():
            counts[event.kind] += 1
            if event.kind in ("WRONG", "down") and (end in nodes or event.kind == "WRONG"):
                counts["bad"] += 1
                print(number, event)
        end.seen.clear()

    for number in range(int(os.environ.get("COUNT", 40))):
        time.sleep(draw.uniform(0.05, 1.5))
        paused = draw.choice(nodes) if draw.random() < 0.15 else None
        if paused:
            paused.set(reads=False), time.sleep(draw.uniform(0, 0.1))
        if site.is_exec:
            old = site.cores.pop(0)
            if draw.random() < 0.5:
                old.kill()
            else:
                collect(old), old.process.terminate()
                old.is_dead = True
            old.process.wait(30), collect(old)
            wait(lambda: "is the owner" in site.cores[0].log())
            site.cores.append(site.new_core()), site.cores[-1].run(ANSWERS)
        else:
            busy = wait(lambda: [name for name, peers in lab.backends("peers").items() if peers])[0]
            (old,) = [each for each in site.cores if busy.startswith(each.address)]
            if draw.random() < 0.04:
                time.sleep(11)  # Three deaths in quick succession would end the association.
            else:
                lab.command("backends", "drain", busy, "--force"), wait(lambda: not lab.backends("peers")[busy])
                time.sleep(0.3)
            old.kill(), collect(old), site.cores.remove(old), time.sleep(0.2)
            site.cores.append(site.new_core(old.address)), site.cores[-1].run(ANSWERS)
            lab.command("backends", "resume", busy), wait(lambda: set(lab.backends("health").values()) == {"healthy"})
        if paused:
            time.sleep(draw.choice([0.3, 0.3, 1, 4])), paused.set(reads=True)
        for end in *nodes, *site.cores:
            collect(end)
        if counts["bad"]:
            break
    time.sleep(10)
    for end in *nodes, *site.cores:
        collect(end)
    is_served = all(wait(lambda: node.events("right"), must=False) for node in nodes)
    print(f"{number + 1} successions:", dict(counts), *lab.said("pool_closes_peer"))
    return counts["bad"] or not is_served


main(play)
