"""The fleet's commands, given from the application's machine to a fleet of one pair."""

import json
import os
import subprocess

from rig import HOSTS

ENDPOINTS = "--endpoints", "http://10.3.0.9:2379"


class Fleet:
    def fleet(self, status, *words):
        """Runs `hitless fleet`, which must exit with this status, and returns what it has printed."""
        site = self.site
        command = [*site.entering("app", "app"), site.hitless("app"), "fleet", *words, *ENDPOINTS]
        done = subprocess.run(command, capture_output=True, text=True)
        if done.returncode != int(status):
            self.wrong("wrong_exit_status_of_fleet", f"{words[0]}: {done.returncode}: {done.stdout}{done.stderr}")
        return done.stdout

    def fleet_lists(self, health):
        said = self.fleet(dict(protected=0, stalled=4).get(health, 3), "status", "--json")
        if [pair["health"] for pair in json.loads(said)] != [health]:
            self.wrong("fleet_status_wrong", f"not {health}: {said}")

    def fleet_changes(self, status, *words):
        self.fleet(status, *words, "--key-dir", f"{self.site.dir}/config/fleet", "--settle", "0.5", "--timeout", "5")

    def fleet_leaves(self, node, status):
        """`fleet switchover` takes the primary off that machine, unless it is to fail."""
        before = self.site.primary()
        self.fleet_changes(status, "switchover", "--off", f"10.3.0.{HOSTS[node]}")
        if self.site.primary() != (self.site.mate(node) if status == "0" else before):
            self.wrong("fleet_switchover_wrong", f"the primary was {before}, and is {self.site.primary()}")

    def roll(self, status, restarts):
        """`fleet roll` must exit so, after asking for so many restarts. If it is to fail, its command does."""
        site, asked = self.site, f"{self.site.dir}/asked"
        os.makedirs(asked)
        run = f"touch {asked}/{{node}}; exit {int(status != '0')}"
        roll = ["fleet", "roll", *ENDPOINTS, "--settle", "1", "--run", run]
        site.spawn("roll", "app", site.hitless("app"), *roll)
        process, done = site.procs.pop("roll"), []
        while site.wait(lambda: process.poll() is not None or os.listdir(asked), 130) and os.listdir(asked):
            done.append(os.listdir(asked)[0])
            os.remove(f"{asked}/{done[-1]}")
            if status == "0":
                self.term(done[-1])
                self.start(done[-1])
        os.rmdir(asked)
        if (process.poll(), done) != (int(status), [self.nodes["standby"], self.nodes["primary"]][: int(restarts)]):
            self.wrong("roll_wrong", f"{process.poll()}, after {done}")
