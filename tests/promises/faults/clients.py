"""What the application and the peers do, and what they must be told."""

import math
import os
import re
import signal
from time import sleep

from rig import HOSTILE, RECEIVE, UP, now, read_records


class Clients:
    def kill_application(self, length="0.05-1"):
        name = self.rng.choice(self.site.applications())
        self.site.kill([name])
        self.lasts(length)
        self.site.start(name)

    def stop_application(self, length="0.05-1"):
        """It commits and finishes, so its successor must get nothing again."""
        name = self.rng.choice(self.site.applications())
        self.site.kill([name], signal.SIGTERM)
        self.lasts(length)
        self.site.start(name)

    def end_program(self, how, length="0.02-0.3"):
        """A program under `hitless exec`: a planned restart, its own crash, or the death of its sidecar."""
        said = lambda name: open(f"{self.site.dir}/{name}.log").read().rpartition("== started")[2]
        names = self.site.applications()
        name = next((name for name in names if "is the owner" in said(name)), names[0])
        self.site.kill([name], dict(stop=signal.SIGTERM, crash=signal.SIGUSR1, kill=signal.SIGKILL)[how])
        self.lasts(length)
        self.site.start(name)

    def caught_up(self):
        """A backlog would be laid on the next fault. The gateway also holds what a program has read and put by."""
        is_current = self.reads_fresh_messages if self.site.s.sockets == "loop" else lambda: self.unconsumed() < 64
        self.wait_for("the program to catch up", is_current, 10)

    def unconsumed(self):
        """Unlike `held`, it leaves out what earlier deaths have set aside."""
        applications = self.site.status[self.site.primary() or "a"].get("applications", ())
        ours = [each for each in applications if each["name"] == "check" and each["attached"]]
        return ours[0]["uncommitted"] if ours else math.inf

    def reads_fresh_messages(self):
        log = f"{self.site.dir}/app-{self.site.starts}.rec"
        waits = [r[0] - r[2] for r in read_records(log, 200) if r[8] == RECEIVE] if os.path.exists(log) else []
        return len(waits) >= 50 and max(waits) < 20e6

    def pause_application(self, length="0.03-0.6"):
        self.pause(self.rng.choice(self.site.applications()), length)

    def turned(self, knob, value, length):
        self.site.knob(knob, value)
        self.lasts(length)
        self.site.knob(knob, 0)

    def slow_reader(self, *then):
        """The application reads nothing for a while, and then slowly; meanwhile another fault may strike."""
        self.entry["exempt"] = ["in", None]
        self.site.knob("app_slow_us", 3000)
        self.turned("app_deaf", 1, "1-5")
        self.then(*then)
        sleep(0.5)
        self.site.knob("app_slow_us", 0)
        self.entry["exempt_until"] = now()

    def peer_reads(self, reads):
        self.entry["exempt"] = ["out", 1]
        self.site.knob("peer_deaf", int(reads == "no"))
        self.entry["exempt_until"] = now()

    def deaf_peer(self, *then):
        """The busiest peer reads nothing; meanwhile another fault may strike."""
        self.entry["exempt"] = ["out", 1]
        self.site.knob("peer_deaf", 1)
        self.lasts("1-4")
        self.then(*then)
        self.site.knob("peer_deaf", 0)
        self.entry["exempt_until"] = now()

    def paused_peer(self, *then):
        self.entry["exempt"] = [None, 2]
        self.site.send(["peer2"], signal.SIGSTOP)
        self.lasts("0.1-1")
        self.then(*then)
        self.site.send(["peer2"], signal.SIGCONT)
        self.entry["exempt_until"] = now()

    def peer_aborts(self, *then):
        """With sends of the application's outstanding, which must come back in notices."""
        self.entry["peer_aborts"] = True
        self.site.cut(deaf=["peer1"])
        sleep(0.02)
        self.site.knob("abort_count", self.site.knob("abort_count") + 1)
        self.site.cut(deaf=["peer1"], verb="delete")
        self.then(*then)

    def holding(self, megabytes, *then):
        """The application stops reading while the peers send this much more; then the rest is struck."""
        self.backlog(megabytes)
        self.then(*then)
        self.read()

    def held(self):
        return self.site.status[self.site.primary() or "a"].get("inbound_bytes", 0) / 1e6

    def backlog(self, megabytes, size="8000", peer=0):
        site = self.site
        self.entry["exempt"] = ["in", None]
        site.knob("app_deaf", 1)
        site.knob("burst_size", int(size))
        site.knob("burst_peer", peer)
        site.knob("burst_bytes", int(float(megabytes) * 1e6 / site.s.associations * (site.s.peers if peer else 1)))
        site.knob("burst_count", site.knob("burst_count") + 1)
        self.wait_for("the backlog", lambda: self.held() > float(megabytes) * 0.95, 20)
        sleep(0.5)
        site.wait(site.protected, 10)
        self.entry.update(held_mb=round(self.held()), protected_when_full=site.protected())
        self.double_if_unprotected()

    def pulses(self, seconds):
        """Every association sends one more message at the same moment, ten times a second."""
        self.site.knob("burst_peer", 0)
        for knob in "burst_size", "burst_bytes":
            self.site.knob(knob, 250)
        for _ in range(10 * int(seconds)):
            self.site.knob("burst_count", self.site.knob("burst_count") + 1)
            sleep(0.1)

    def flood(self, megabytes):
        """As `backlog`, but the second peer sends it all, in small messages."""
        self.backlog(megabytes, "250", peer=2)

    def read(self, pause_us="0"):
        self.site.knob("app_slow_us", int(pause_us))
        self.site.knob("app_deaf", 0)
        if pause_us == "0":
            self.wait_for("the reader", lambda: self.site.primary() and self.held() < 5, 30)
        self.entry["exempt_until"] = now()

    def load(self, on):
        self.site.knob("load", int(on))

    def deafen(self, _=None):
        self.entry["exempt"] = ["in", None]
        self.site.knob("app_deaf", 1)

    def listen(self, _=None):
        self.site.knob("app_deaf", 0)
        self.entry["exempt_until"] = now()

    def tells(self, times, *words):
        """Within 5 s the application has had this notice so often, since the fault began or the last `mark`."""
        count = lambda: self.since_mark("app").count(" ".join(words))
        if not self.site.wait(lambda: count() == int(times), 5):
            self.wrong("notice_wrong", f"{' '.join(words)}: {count()} times, not {times}")

    def paths(self, state):
        """Within 30 s the application has been told, once for each association, that a path is "up" or "down"."""
        told = lambda: re.findall(rf"path {state} (\d+)", self.since_mark("app"))
        if not self.site.wait(lambda: len(told()) == len(set(told())) == self.site.s.associations, 30):
            self.wrong("notice_wrong", f"path {state}: {len(told())} times, for {len(set(told()))} associations")

    def dialled(self, *then):
        """The peer that the gateway dials has a new association within 10 s of this step."""
        log = f"{self.site.dir}/dialled.rec"
        ups = lambda: sum(r[8] == UP and r[0] / 1e9 > since for r in read_records(log)) if os.path.exists(log) else 0
        since = now()
        self.then(*then)
        if not self.site.wait(ups, 10):
            self.wrong("not_dialled_again", " ".join(then))

    def listen_for_dial(self):
        """Starts or restarts that peer. It has the hostile peer's address, so it is in no other record."""
        site, name = self.site, f"peer{HOSTILE}"
        if "dialled" in site.procs:
            site.kill(["dialled"])
            os.remove(f"{site.dir}/dialled.rec")
        else:
            site.make_peer_host(HOSTILE)
        files = f"log={site.dir}/dialled.rec", f"control={site.dir}/no-load"
        site.spawn("dialled", name, f"{site.tools}/peer", *files, f"number={HOSTILE}", "profile=tuned", "listens=1")

    def plant(self):
        for error in range(1, 9):
            self.site.knob("plant", error)
            sleep(0.3)

    def plant_in_spool(self):
        self.site.knob("plant", 9)
