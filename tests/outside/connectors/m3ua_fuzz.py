#!/usr/bin/env python3
"""m3ua_fuzz.py CHECKOUT exec|proxy SEED ROUNDS: ASPs of osmo-stp take random steps, each awaited. Then the STP is
replaced. Each point code must be routed to the same ASPs, under the same contexts, as just before."""

import random
import sys
import time

import kit
import m3ua
from kit import hitless
from m3ua import part

WAY, SEED, ROUNDS = sys.argv[2:5]
CODES = [1, 2, 3]
MEMBERS = {1: [0, 1], 2: [1, 2], 3: [0, 1, 2]}  # of each configured AS, whose context is 100 more than its code


def settings(draw):
    text = ""
    for number in range(3):
        text += f" asp asp{number} {6000 + number} 2905 m3ua\n"
        text += "".join(f"  remote-ip {each}\n" for each in (kit.SERVICE if WAY == "proxy" else [kit.PEER]))
    for code, members in MEMBERS.items():
        text += f" as as{code} m3ua\n" + "".join(f"  asp asp{each}\n" for each in members)
        text += f"  traffic-mode {draw.choice(['override', 'override', 'loadshare', 'broadcast'])}\n"
        text += f"  routing-key {100 + code} 0.0.{code}\n"
    return text + " route-table system\n" + "".join(f"  update route 0.0.{c} 7.255.7 linkset as{c}\n" for c in CODES)


class Asp:
    def __init__(self, end, number, draw):
        self.end, self.number, self.draw, self.link = end, number, draw, end.connect(2905, 6000 + number)
        self.is_up = False

    def ask(self, what, body=b""):
        """Returns the answer, or the error."""
        before = len(self.end.got(self.link))
        answer = {0x301: 0x304, 0x302: 0x305, 0x401: 0x403, 0x402: 0x404, 0x901: 0x902, 0x903: 0x904}[what]
        self.end.send(self.link, m3ua.make(what, body), payload_protocol=3)

        def answers():
            return [each for each in self.end.got(self.link)[before:] if m3ua.kind(each) in (answer, 0)]

        return (kit.wait(answers, 1, must=False) or [b""])[0]

    def step(self):
        draw, known = self.draw, [100 + code for code, members in MEMBERS.items() if self.number in members]
        what = draw.choice(["active"] * 6 + ["inactive"] * 3 + ["down"]) if self.is_up else "up"
        named = draw.sample(known, draw.randint(1, len(known))) if "active" in what and draw.random() < 0.7 else []
        body = part(6, b"".join(each.to_bytes(4, "big") for each in named)) if named else b""
        answer = self.ask(dict(up=0x301, down=0x302, active=0x401, inactive=0x402)[what], body)
        self.is_up = what != "down"
        return f"{self.number}:{what} {named}" + ("" if m3ua.kind(answer) else " REFUSED")


def case(site):
    draw, runs, is_wrong = random.Random(SEED), {}, False
    if WAY == "proxy":
        site.pool(2905, 'balance = "together"')
    else:
        site.pair()
    end = kit.End()
    for turn in range(int(ROUNDS)):
        more = settings(draw)
        if WAY == "proxy":
            runs = {node: site.stp("--close-on-exit", on=node, more=more) for node in "qr"}
            time.sleep(1.5)
            site.await_backends()
        else:
            runs = {"ab": site.stp("--finished-by", "rest", "--stop-within", "0.1", more=more)}
        sender = m3ua.Asp(end, kit.wait, 9, 6009)
        asps = [Asp(end, number, draw) for number in range(3)]
        history = [draw.choice(asps).step() for _ in range(draw.randint(5, 14))]

        def routes(mark):
            for serial in range(6):
                for code in CODES:
                    sender.data(code, mark)
            time.sleep(0.5)
            got = ((asp.number, each) for asp in asps for each in end.got(asp.link) if m3ua.kind(each) == m3ua.DATA)
            found = {(number, *m3ua.fields(each)) for number, each in got}
            return sorted(f"code {code} to {number} as {context}" for number, context, code, m in found if m == mark)

        time.sleep(2.3)  # AS-PENDING
        before = routes(1)
        if WAY == "proxy":
            busy = next(each for each in site.command("backends").stdout.splitlines()[1:] if each.split()[-1] != "0")
            site.command("backends", "drain", busy.split()[1], "--force", check=True)
        else:
            runs["ab"].stop()
            runs["ab"] = site.stp("--finished-by", "rest", "--stop-within", "0.1", more=more).owns()
        time.sleep(2.5)
        after, ended = routes(2), [each.number for each in asps if each.is_up and end.of(hitless.Down, each.link)]
        print(f"round {turn}: {len(before)} routes")
        if before != after or ended:
            is_wrong = True
            print([each.split()[1] for each in more.splitlines() if "traffic-mode" in each])
            print(f"round {turn}: {'; '.join(history)}\n  before {before}\n  after  {after}\n  ended {ended}")
        for each in sender, *asps:
            if not end.of(hitless.Down, each.link):
                end.client.abort(each.link)
        time.sleep(0.5)
        for each in runs.values():
            each.stop()
        if WAY == "proxy":
            site.command("backends", "resume", busy.split()[1], check=True)
    return is_wrong


kit.main(case)
