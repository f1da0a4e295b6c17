"""Two failures or more, or one soon after another."""

import math
import os
from time import sleep

from rig import now


class Combined:
    def during_switchover(self, fault, node):
        """The command takes a while to start, so the fault is timed from the moment at which the arbiter's data changes."""
        stamp = lambda: [e.stat().st_mtime_ns for e in os.scandir(self.site.state("arbiter"))]
        before, command, limit = stamp(), self.site.command(self.nodes["primary"], "switchover"), now() + 5
        while stamp() == before and now() < limit:
            pass
        if now() >= limit:
            self.in_vain("the switchover")
        end = now() + self.draw("after", 0.00002, 0.03)
        while now() < end:
            pass
        getattr(self, fault)(node)
        self.entry["said"] = command.communicate()[0].strip()

    def hiccup(self, node, length, gap=None, fault="kill", *words):
        """Pauses a node. Measures how long the pair is then unprotected, or fails the primary `gap` seconds later."""
        self.pause(node, length)
        began = now()
        if gap is None:
            sleep(0.03)
            self.wait_for("protected", self.site.protected, 90)
            self.entry["unprotected_after_hiccup"] = round(now() - began, 3)
            return
        self.lasts(gap)
        self.entry["protected_before_second"] = self.site.protected()
        self.double_if_unprotected()
        getattr(self, fault)(self.site.primary() or self.nodes["primary"], *words)

    def latent(self, how, length, *then):
        """The standby has been off the peers' network for a while. It counts as double only if the pair says so."""
        site, ports = self.site, self.ports(self.nodes["standby"], "peers")
        site.carrier(ports, "down") if how == "unplug" else site.cut(ports, ports)
        self.lasts(length)
        for words in ("status", "doctor"):
            for role in ("primary", "standby"):
                command = site.command(self.nodes[role], words)
                self.entry[f"{words} on {role}"] = [command.communicate()[0], command.returncode]
        self.double_if_unprotected()
        self.then(*then)
        site.carrier(ports, "up") if how == "unplug" else site.cut(ports, ports, "delete")

    def both(self, state, gap, length):
        """The standby dies and then the primary. Both come back, the primary with its state kept, emptied or old."""
        self.entry.update(double=True, destroys=state != "keep")
        primary, standby = self.nodes["primary"], self.nodes["standby"]
        self.site.kill([standby])
        self.lasts(gap)
        self.kill(primary, state, length)
        self.site.start(standby)

    def link_then_primary(self, gap, length):
        self.entry["double"] = True
        ports = self.ports("a", "link")
        self.site.cut(ports, ports)
        self.lasts(gap)
        self.kill(self.nodes["primary"], "keep", length)
        self.site.cut(ports, ports, "delete")

    def arbiter_then(self, *then):
        self.entry["double"] = True
        self.site.kill(["arbiter"])
        self.lasts("0.05-2.5")
        self.then(*then)
        self.site.start("arbiter")

    def chaos(self, steps):
        """Breaks and mends machines, cables, disks, the arbiter and the application in any order. Only honesty and recovery are owed."""
        self.destroys()
        kinds = [
            (node, fault, cure)
            for node in "ab"
            for fault, cure in (("off", "on"), ("crash", "start"), ("stop", "cont"), ("term", "start"))
        ] * 3
        kinds += [(f"{node}-disk", f"disk {node} full", f"disk {node} emptied") for node in "ab"]
        kinds += [
            (f"{node}-cables", f"sever {node} {how}", f"mend {node} {how}")
            for node in "ab"
            for how in ("all", "link,mgmt", "all rx", "all tx", "peers", "link")
        ]
        kinds += [("arbiter", "crash", "start"), ("arbiter", "stop", "cont")] * 2
        kinds += [(name, "crash", "start") for name in self.site.applications() if self.site.s.application != "twins"]
        kinds += [("reader", "deafen", "listen")] * 3
        broken = {}

        def do(what, step):
            method, *words = step.split()
            self.entry.setdefault("did", []).append(f"{now() - self.entry['start']:.2f} {step} {'' if words else what}")
            getattr(self, method)(*(words or [what]))

        for _ in range(int(steps)):
            what, fault, cure = self.rng.choice(kinds)
            if what in broken or len(broken) > 2:
                what = what if what in broken else self.rng.choice(sorted(broken))
                do(what, broken.pop(what))
            elif not (fault == "off" and {f"{what}-cables", f"{what}-disk"} & set(broken)) and (
                what[1:2] != "-" or broken.get(what[0]) != "on"
            ):
                do(what, fault)
                broken[what] = cure
            sleep(math.exp(self.rng.uniform(math.log(0.005), math.log(1.5))))
            self.site.reap()
        for what, cure in broken.items():
            do(what, cure)
