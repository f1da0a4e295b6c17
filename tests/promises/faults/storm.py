"""Random faults that overlap. No gateway's disk is emptied or put back, so none of them excuses a loss or a repeat."""

import math
import os
import re
import signal
import subprocess
import time

from rig import now

from . import Faults

OF_PROCESSES = [("crash", "start"), ("crash", "start"), ("stop", "cont"), ("stop", "cont"), ("ask", "start")]
OF_MACHINES = [("off", "on"), ("off", "on"), *OF_PROCESSES]
OF_CABLES = ["all", "link,mgmt", "link,mgmt", "all rx", "all tx", "peers", "link", "mgmt", "mgmt tx", "mgmt rx"]
OF_THE_ARBITER = [
    ("crash arbiter", "start arbiter"),
    ("stop arbiter", "cont arbiter"),
    ("sever arbiter mgmt", "mend arbiter mgmt"),
]


class OverlappingSteps(Faults):
    """Steps that bear whatever else is broken at the time. Each is written to steps.txt."""

    def __init__(self, site, rng):
        super().__init__(site, rng)
        self.commands, self.dark = [], set()

    def do(self, *steps):
        for step in steps:
            with open(f"{self.site.dir}/steps.txt", "a") as file:
                print(f"{now():.3f} {step}", file=file)
            method, *words = step.split()
            self.nodes["leader"] = self.site.primary() or self.nodes["primary"]
            getattr(self, method)(*(self.nodes.get(word, word) for word in words))
            self.site.reap()

    def burst(self, megabytes, size):
        self.site.knob("burst_size", int(size))
        self.site.knob("burst_bytes", int(float(megabytes) * 1e6 / self.site.s.associations))
        self.site.knob("burst_count", self.site.knob("burst_count") + 1)

    def slow(self, microseconds):
        self.site.knob("app_slow_us", int(microseconds))

    def news(self, limit):
        """Waits until either gateway logs a change of its state."""
        logs = [open(f"{self.site.dir}/{node}.log", "rb") for node in self.site.boots]
        for log in logs:
            log.seek(0, os.SEEK_END)
        end, change = now() + float(limit), re.compile(rb"Now |pool|lineage|esum|WAL|Dropped|dmit")
        while now() < end and not any(change.search(log.read()) for log in logs):
            time.sleep(0.001)

    def awaits(self, node, *machines):
        """That primary names just these machines, and goes on waiting for them."""

        def is_named():
            return sorted(self.site.status[node].get("spools_wait_for", ())) == list(machines)

        time.sleep(0.2)  # until the status has caught up
        self.wait_for(f"{node} to wait for {machines}", is_named, 30)
        time.sleep(1)
        self.wait_for(f"{node} to go on waiting", is_named, 1)

    def drained(self, node):
        """That primary waits for nobody, and its spools have been released."""

        def is_drained():
            status = self.site.status[node]
            return status.get("role") == "primary" and not status["spools"] and not status["spools_wait_for"]

        time.sleep(1)  # until it has listed them
        self.wait_for("the release", is_drained, 30)

    def wipe(self):
        self.crash("arbiter")
        self.site.replace_state("arbiter")
        self.start("arbiter")

    def swap(self, node):
        self.commands.append(self.site.command(node, "switchover"))

    def start(self, *names):
        for name in names:
            if process := self.asked.pop(name, None):
                try:
                    process.wait(3)
                except subprocess.TimeoutExpired:
                    process.kill()
                    process.wait()
            self.site.start(name)

    def off(self, *nodes):
        for name in [name for node in nodes for name in self.site.machine(node) if name in self.asked]:
            self.asked[name].kill()
            self.asked.pop(name).wait()
        super().off(*nodes)
        self.dark.update(nodes)

    def on(self, node, state="keep"):
        self.dark.discard(node)
        super().on(node, state)

    def disk(self, node, how):
        if how == "emptied" and node in self.dark:
            self.filled.discard(node)
        else:
            super().disk(node, how)

    def signal(self, name, number):
        names = self.site.machine(name) if name in self.site.boots else [name]
        self.site.send([each for each in names if each in self.site.procs], number)

    def stop(self, name):
        self.signal(name, signal.SIGSTOP)

    def cont(self, name):
        self.signal(name, signal.SIGCONT)


class Storm:
    """Breaks and mends things in any order, with up to five broken at once, and then mends all.

    With the flavour "spools" it strikes while a spool is made, copied, read and released. With "disks" it fills disks.
    """

    def __init__(self, steps, flavour, wipes=False):
        self.wipes = wipes
        self.steps, self.site, self.rng, self.flavour = steps, steps.site, steps.rng, flavour
        self.cures, self.most = {}, self.rng.choice([2, 3, 3, 4, 5])

    def spread(self, low, high):
        return f"{math.exp(self.rng.uniform(math.log(low), math.log(high))):.4f}"

    def play(self, length):
        if self.flavour == "spools":
            self.make_a_spool()
        elif self.rng.random() < 0.6:
            self.steps.do("deafen", f"burst {self.spread(0.1, 4)} {self.rng.choice([250, 2000, 8000])}", "wait 0.3")
            self.cures["reader"] = "listen"
        for _ in range(length):
            if self.wipes and self.rng.random() < 0.15 and "arbiter" not in self.cures:
                self.steps.do("wipe")
            if self.site.versions and self.rng.random() < 0.12:
                self.steps.do(f"version {self.rng.choice(sorted(self.site.versions))} new")
            self.strike()
            if self.rng.random() < 0.3:
                self.steps.do("news 2", f"wait {self.spread(0.0005, 0.05)}")
            else:
                self.steps.do(f"wait {self.spread(0.01, 3)}")
        for what in self.rng.sample(sorted(self.cures), len(self.cures)):
            self.steps.do(self.cures[what], f"wait {self.spread(0.005, 1.5)}")
        self.steps.do("slow 0")

    def make_a_spool(self):
        do, choice, (first, second) = self.steps.do, self.rng.choice, self.rng.sample("ab", 2)
        do("deafen", f"burst {self.spread(1, 12)} {choice([2000, 2000, 8000])}", f"wait {self.spread(0.1, 1)}")
        do(f"off {first}", f"wait {self.spread(0.005, 0.5)}", f"off {second}", f"on {choice('ab')}")
        do(f"slow {choice([3000, 10000, 30000])}", "listen", f"wait {self.spread(0.5, 4)}")
        self.cures |= {node: f"on {node}" for node in self.steps.dark}

    def strike(self):
        node, kind = self.rng.choice([self.site.primary() or "a", *self.site.boots]), self.rng.random()
        if self.flavour == "disks" and self.rng.random() < 0.15 and node not in self.steps.dark:
            self.toggle(f"{node}-disk", f"disk {node} full", f"disk {node} emptied")
        elif kind < 0.42:
            self.strike_machine(node, *self.rng.choice(OF_MACHINES))
        elif kind < 0.46 and not {"a", "b"} & self.cures.keys():
            fault, cure = self.rng.choice([("off", "on"), ("crash", "start")])
            self.mend("twin-a", "twin-b")
            self.steps.do(f"{fault} a b")
            self.cures |= {node: f"{cure} {node}" for node in "ab"}
        elif kind < 0.62:
            how = self.rng.choice(OF_CABLES)
            self.toggle(f"{node}-cables", f"sever {node} {how}", f"mend {node} {how}")
        elif kind < 0.72:
            self.toggle("arbiter", *self.rng.choice(OF_THE_ARBITER))
        elif kind < 0.88:
            self.strike_application(self.rng.choice(self.site.applications()), *self.rng.choice(OF_PROCESSES))
        elif kind < 0.91:
            self.toggle("app-cable", "sever app mgmt", "mend app mgmt")
        elif kind < 0.95:
            self.toggle("reader", "deafen", "listen")
        elif kind < 0.97:
            self.toggle("peer", "peer_reads no", "peer_reads yes")
        elif (primary := self.site.primary()) and primary not in self.cures:
            self.steps.do(f"swap {primary}")

    def strike_machine(self, node, fault, cure):
        if fault == "off" and node in self.cures and node not in self.steps.dark:
            del self.cures[node]  # The power fails on top of what was wrong.
        if fault in ("off", "stop") and node not in self.cures:
            self.mend(f"twin-{node}")
        self.toggle(node, f"{fault} {node}", f"{cure} {node}", may_wait=fault != "off")

    def strike_application(self, name, fault, cure):
        machine_runs = self.cures.get(name.removeprefix("twin-"), "start").startswith("start")
        if machine_runs or self.site.s.application != "twins":
            self.toggle(name, f"{fault} {name}", f"{cure} {name}")

    def toggle(self, what, fault, cure, may_wait=True):
        if what in self.cures:
            self.mend(what)
        elif may_wait and len(self.cures) >= self.most:
            self.mend(self.rng.choice(sorted(self.cures)))
        else:
            self.steps.do(fault)
            self.cures[what] = cure

    def mend(self, *things):
        self.steps.do(*(self.cures.pop(what) for what in things if what in self.cures))
