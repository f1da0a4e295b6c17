#!/usr/bin/env python3
"""A Diameter client under `hitless exec` is restarted with ten requests open. Their answers are withheld, and must stay
listed through a switchover, a crash of the primary, the ring's expiry and another restart. With OLD=, a built checkout,
the gateways are of that version."""

import os
import time

import kit
from kit import Diameter, avp, hitless

CER = Diameter.make(0x80, 257, 0, 1, 1, kit.capabilities("pgw.client"))
REQUESTS = [Diameter.make(0xC0, 272, 4, each, each, avp(263, f"call-{each}")) for each in range(10, 20)]
CLIENT = f"""
link = sctp(); link.connect(PEER); link.send({CER!r}); link.recv(9999)
for each in {REQUESTS!r} if RUN == 0 else (): link.send(each)
say("ready")
while True: say("got", link.recv(9999).hex())
"""


def case(site):
    def react(event):
        if isinstance(event, hitless.Message) and event.payload == CER:
            server.send(event.association, Diameter(CER).answer(avp(268, 2001) + kit.capabilities("ocs.server")))

    options = ["--finished-by", "answer", "--retain-for", "2"]
    new, kit.HITLESS = kit.HITLESS, os.environ["OLD"] + "/build/bin/hitless" if "OLD" in os.environ else kit.HITLESS
    site.pair()
    kit.HITLESS = new
    server = kit.End(react=react)
    server.listen()
    first = site.exec(CLIENT, *options).says("ready")
    kit.wait(lambda: len(server.got()) == 11)
    first.stop()
    second = site.exec(CLIENT, *options).says("ready")
    answers = {Diameter(each).answer(avp(268, 2001) + avp(263, f"call-{Diameter(each).hop}")) for each in REQUESTS}
    for each in answers:
        server.send(server.of(hitless.Up)[0].association, each)
    counts = []

    def count(when):
        time.sleep(3)
        done = site.command("mailbox", "export", "-a", "app1")
        counts.append(sum(each.hex() in done.stdout for each in answers))
        print(when, counts[-1], done.returncode, done.stdout.count("\n"), done.stdout.partition("\n")[0][:200])

    count("At once")
    site.command("switchover", "--force")
    count("Switched")
    site.await_pair()
    site.kill(dead := site.primary())
    count("Crashed")
    site.start(dead)
    time.sleep(5)
    count("Expired")
    second.stop()
    site.exec(CLIENT, *options).says("ready")
    count("Restarted")
    return set(counts) != {10}


kit.main(case)
