#!/usr/bin/python3
"""two_pairs.py ROOT [FIELD=VALUE...]: one pair is the other's peer, and the first has one fault at a time.

Both applications send numbered messages, and open and close associations. Each end checks what it gets."""
import collections
import json
import math
import random
import re
import struct
import sys
import threading
import time

from kit import stage  # first, since it enters the namespaces
from kit import far_pair
import hitless

options = dict(seed=1, rounds=12, steering="adoption", transport="udp", churn=5, rate=300, only="", families="4")
options |= {k: type(options[k])(v) for k, v in (word.split("=") for word in sys.argv[2:] if "=" in word)}
rng, now = random.Random(options["seed"]), time.monotonic


def in_families(subnet, host, lengths=("", "")):
    """The same host's addresses, in the order of `families`, such as 4, 6, 46 or 64."""
    addresses = {"4": f"10.1.{subnet}.{host}{lengths[0]}", "6": f"fd00:1::{subnet + 1}:{host}{lengths[1]}"}
    return [addresses[family] for family in options["families"]]


def edit(text):
    def service(match):
        return "service = " + json.dumps(in_families(int(match[1]), int(match[2]), ("/16", "/64")))

    return re.sub(r'service = "10\.1\.(\d)\.(\d)/16"', service, text)


site, play = stage.start(edit, connects=1, steering=options["steering"], transport=options["transport"])
far_sockets = far_pair.start(site, options["steering"], edit)
HEAD, finds, state = struct.Struct("=Id"), [], dict(load=True, may_dial=True, fault="")


class End(threading.Thread):
    def __init__(self, name, client, addresses, first_port):
        super().__init__(daemon=True)
        self.name, self.client, self.addresses, self.port = name, client, addresses, first_port
        self.links, self.dials, self.counts = {}, {}, collections.Counter()
        self.sent, self.got, self.failed = (collections.Counter() for _ in range(3))

    def find(self, what):
        finds.append(what)
        print(f"{now():.3f} {self.name}: {what} [{state['fault']}]", flush=True)

    def dial(self):
        self.port += 1
        self.client.connect(
            rng.sample(rng.choice(self.addresses), len(options["families"])), 2905, self.port, self.port
        )
        self.dials[self.port] = now()

    def handle(self, event):
        if isinstance(event, hitless.Up):
            port = max(event.local_port, event.peer_port)
            if now() - self.dials.pop(port, now()) > 3:
                self.find(f"the connect of {port} took over 3 s")
            closes = port % 1000 > 10 and (port % 2 == 0) == (port == event.local_port)
            self.links[event.association] = dict(port=port, close_at=now() + rng.expovariate(2) if closes else math.inf)
            self.counts["associations"] += 1
        elif isinstance(event, hitless.Message):
            key = self.links[event.association]["port"], event.stream
            number, sent_at = HEAD.unpack_from(event.payload)
            if number != self.got[key]:
                self.find(f"{key} got {number} for {self.got[key]}")
            if now() - sent_at > 3 and now() > self.links[event.association].get("told", 0):
                self.links[event.association]["told"] = now() + 3
                self.find(f"{key} stalled {now() - sent_at:.1f} s")
            self.got[key] = number + 1
            self.counts["longest_ms"] = max(self.counts["longest_ms"], int(1000 * (now() - sent_at)))
        elif isinstance(event, hitless.SendFailed):
            self.failed[event.message.context, event.message.stream] += 1
        elif isinstance(event, hitless.Down):
            link = self.links.pop(event.association)
            if event.reason != hitless.CloseReason.SHUTDOWN or now() - link.get("closed_at", now()) > 4:
                self.find(f"{link} ended: {event}")
        elif isinstance(event, hitless.Answered):
            self.find(f"{event} after {now() - self.dials.pop(event.context):.1f} s")
        elif isinstance(event, (hitless.Lost, hitless.Deposed)):
            self.find(event)

    def run(self):
        while not any(isinstance(event, hitless.Resumed) for event in self.client.receive()):
            pass
        for _ in range(10):
            self.dial()
        send_at = dial_at = looked_at = now()
        while True:
            self.counts["own_pause_ms"] = max(self.counts["own_pause_ms"], int(1000 * (now() - looked_at)))
            looked_at = now()
            for event in self.client.receive(timeout=0.003):
                self.handle(event)
            while send_at < now():
                send_at += rng.expovariate(options["rate"])
                if state["load"] and self.links:
                    first = rng.choice([0, -3])
                    self.send(rng.choice(list(self.links)[first:]))
            if state["load"] and state["may_dial"] and options["churn"] and dial_at < now():
                dial_at = now() + rng.expovariate(options["churn"])
                self.dial()
            for association, link in self.links.items():
                if link["close_at"] < now():
                    link.update(close_at=math.inf, closed_at=now())
                    try:
                        self.client.shutdown(association)
                    except hitless.NoAssociation:
                        pass

    def send(self, association):
        port, stream = self.links[association]["port"], rng.randrange(4)
        payload = HEAD.pack(self.sent[port, stream], now()).ljust(rng.choice([250, 250, 250, 3000]))
        try:
            self.client.send(hitless.Message(association, payload, stream, context=port))
            self.sent[port, stream] += 1
        except (hitless.NoAssociation, hitless.QueueFull):
            pass


def fault():
    who, wait = rng.choice(["primary", "primary", "standby"]), f"wait {rng.choice([0.05, 0.5, 2, 5])}"
    cable = f"{rng.choice(['all', 'peers', 'peers', 'link', 'mgmt'])} {rng.choice(['both', 'rx', 'tx'])}"
    faults = [f"crash {who}; {wait}; start {who}", f"off {who}; {wait}; on {who}", f"stop {who}; {wait}; cont {who}"]
    faults += [f"sever {who} {cable}; {wait}; mend {who} {cable}"] * 2 + ["swap primary", f"term {who}; start {who}"]
    faults += [f"lose {rng.choice(['ip', 'ip6'])}"] * 3 * (len(options["families"]) > 1)
    return options["only"] or rng.choice(faults)


ends = [
    End("site", stage.client(site), [in_families(5, 1), in_families(5, 2)], 10000),
    End("far", hitless.Client("check", far_sockets, pair="far"), [in_families(0, 1), in_families(0, 2)], 20000),
]
for end in ends:
    end.start()
for _ in range(options["rounds"]):
    time.sleep(1.5)
    state["fault"] = fault()
    print(f"{now():.3f} {state['fault']}", flush=True)
    if state["fault"].startswith("lose"):
        state["may_dial"] = False
        time.sleep(0.3)
        site.rules(*(f'{way} "trunk" ether type {state["fault"][5:]} drop' for way in ("iifname", "oifname")))
        time.sleep(rng.choice([1, 4, 8]))
        site.rules()
        state["may_dial"] = True
        play("wait 1; until protected")
        continue
    play(f"{state['fault']}; wait 0.3; until protected")
state["load"] = False
time.sleep(6)
for end, other in ends, ends[::-1]:
    assert end.is_alive()
    missing = {key: count for key, count in end.sent.items() if other.got[key] + end.failed[key] < count}
    unclosed = [link for link in end.links.values() if "closed_at" in link]
    if missing or end.dials or unclosed:
        end.find(f"left over: sends {missing}, connects {end.dials}, closes {unclosed}")
    print(end.name, dict(end.counts), "messages", sum(end.got.values()), "deaths", site.deaths)
stage.verdict(bool(finds or site.deaths))
