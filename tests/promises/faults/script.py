"""How a fault is read and timed, what it waits for, and what it excuses."""

import math
import mmap
import os
import re
from time import sleep

from rig import is_redundant, now

from .health import Health

# Steps that strike neither machine, and so give the roles no reason to move.
PREPARATIONS = """wait nothing until mark double destroys may_stall load backlog holding deafen slow_reader deaf_peer
    peer_reads paused_peer pulses trust_exposed""".split()


class Script:
    def __init__(self, site, rng):
        self.site, self.rng = site, rng
        self.asked, self.watchers, self.filled = {}, [], set()
        self.entry = {}  # the fault's line in the record
        self.health = Health(site.dir, list(site.boots))

    def strike(self, name):
        """`name` is a method and its arguments, such as "kill primary"; or several such steps, with ";" between them."""
        site = self.site
        self.entry = dict(name=name)
        self.look()
        self.entry.update(primary=self.nodes["primary"], epoch=site.epoch(), double=False, start=now())
        self.double_if_unprotected()
        self.mark()
        for step in name.split(";"):
            method, *words = step.split()
            self.nodes["leader"] = site.primary() or self.nodes["primary"]  # whoever is the primary at this step
            self.entry.setdefault("steps_at", []).append(round(now() - self.entry["start"], 3))
            self.then(method, *(self.nodes.get(w, w) for w in words))
        self.entry["end"] = now()
        return self.entry

    def wrong(self, what, detail=""):
        self.entry.setdefault("wrong", {})[what] = detail

    def double_if_unprotected(self):
        """What follows is a second failure if the pair says so. A pair that nothing has harmed must not say so."""
        site = self.site
        if self.health.is_unharmed:
            site.wait(lambda: sum(map(bool, list(site.status.values()))) >= 2, 1)  # A late poll has said nothing.
        if site.protected():
            return
        self.entry["double"] = True
        if self.health.is_unharmed:
            self.wrong("unprotected_without_cause", self.why_unprotected())

    def in_vain(self, what):
        """The steps that follow do not strike what the script means them to, so the run cannot pass."""
        self.entry.setdefault("never", []).append(what)

    def wait_for(self, what, condition, limit):
        if not self.site.wait(condition, limit):
            self.in_vain(what)

    def draw(self, what, low, high):
        value = math.exp(self.rng.uniform(math.log(low), math.log(high)))
        self.entry.setdefault(what, []).append(round(value, 3))
        return value

    def lasts(self, length):
        """A length in seconds, or a range as "LOW-HIGH"."""
        ends = [float(x) for x in length.split("-")]
        sleep(self.draw("lasts", ends[0], ends[-1]))

    def ports(self, node, nets):
        return [f"{node}-{net}" for net in (self.site.networks if nets == "all" else nets.split(","))]

    def nothing(self, length="2"):
        self.lasts(length)

    def then(self, method=None, *words):
        if not method:
            return
        if method not in PREPARATIONS:
            self.check_aim(words)
            self.health.note_step(method, words)
        getattr(self, method)(*words)

    def check_aim(self, words):
        """The first blow after a `look` must find the roles as they were then, or it strikes the wrong machine."""
        first, self.aiming = self.aiming, False
        if first and set(words) & set(self.site.boots) and self.site.primary() not in (None, self.nodes["primary"]):
            self.in_vain("the roles moved before the blow")

    def look(self):
        """Looks again at who has which role, for the steps that follow."""
        self.wait_for("a primary", self.site.primary, 30)
        primary = self.site.primary() or "a"
        self.nodes = {"primary": primary, "standby": self.site.mate(primary)}
        self.aiming = True

    def double(self):
        """From here on a reported restart is allowed, but every message must still come."""
        self.entry["double"] = True

    def destroys(self):
        """The script destroys every copy of some messages, so a loss is allowed if the application is told."""
        self.entry.update(double=True, destroys=True)

    def may_stall(self):
        """Two failures that the documents say the associations outlive."""
        self.entry["may_stall"] = True

    def wait(self, length):
        self.lasts(length)

    def until(self, what, node=None, limit="40"):
        site = self.site
        condition = {
            "protected": site.protected,
            "whole": site.whole,
            "leads": lambda: site.status[node].get("role") == "primary",
            "follows": lambda: site.status[node].get("role") == "standby",
            "wal": lambda: site.status[node].get("wal") == "complete",
            "spool": lambda: site.status[node].get("spools"),
        }[what]
        sleep(0.05)  # until the status has caught up
        self.wait_for(what, condition, float(limit))

    def mark(self):
        self.marks = {
            entry.name[:-4]: entry.stat().st_size for entry in os.scandir(self.site.dir) if entry.name.endswith(".log")
        }

    def logs(self, name, *words, limit=25):
        """Returns as soon as that process has logged these words, since the fault began or the last `mark`."""
        with open(f"{self.site.dir}/{name}.log", "rb") as log:
            log.seek(self.marks.get(name, 0))
            text, limit = log.read(), now() + limit
            while " ".join(words).encode() not in text:
                if now() > limit:
                    return self.in_vain(" ".join(words))
                text += log.read()
                sleep(0.0001)

    def since_mark(self, name):
        with open(f"{self.site.dir}/{name}.log") as log:
            log.seek(self.marks.get(name, 0))
            return log.read()

    def admission(self):
        """Returns as soon as the arbiter writes a record with a standby, which is before it answers.

        Any write will not do, since the arbiter also writes for each trial and each renewal."""
        with open(f"{self.site.state('arbiter')}/arbiter.sqlite-wal", "rb") as f:
            log = mmap.mmap(f.fileno(), 0, access=mmap.ACCESS_READ)
        sequence, limit = max(map(int, re.findall(rb'"sequence":(\d+),', log))), now() + 10
        while log.find(b'"sequence":%d,"standby":{' % sequence) < 0:
            sequence += log.find(b'"sequence":%d,"standby":null' % sequence) >= 0
            if now() > limit:
                return self.in_vain("admission")

    def if_protected(self, *then):
        """A pair that says so must survive this as one failure, even if only one of its nodes can be asked."""
        answers = {is_redundant(status) for status in list(self.site.status.values()) if status}
        self.entry["protected_before_second"] = self.site.protected() or answers == {True}
        if self.entry["protected_before_second"]:
            self.then(*then)
