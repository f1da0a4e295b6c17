"""The faults. Each is struck by one call, which returns when it has been repaired."""
import base64
import contextlib
import ctypes
import itertools
import json
import math
import mmap
import os
import re
import resource
import shutil
import signal
import subprocess
import sys
from time import sleep

from rig import FROM_SPOOL, HOSTILE, HOSTS, RECEIVE, UP, now, read_records, sh


class Faults:
    def __init__(self, site, rng):
        self.site, self.rng = site, rng
        self.asked, self.watchers, self.filled = {}, [], set()
        self.entry = {}  # the fault's line in the record

    def strike(self, name):
        """`name` is a method and its arguments, such as "kill primary"; or several such steps, with ";" between them."""
        site = self.site
        self.look()
        self.entry = dict(
            name=name, primary=self.nodes["primary"], epoch=site.epoch(), double=not site.protected(), start=now()
        )
        self.mark()
        for step in name.split(";"):
            method, *words = step.split()
            self.nodes["leader"] = site.primary() or self.nodes["primary"]  # whoever is the primary at this step
            self.entry.setdefault("steps_at", []).append(round(now() - self.entry["start"], 3))
            getattr(self, method)(*(self.nodes.get(w, w) for w in words))
        self.entry["end"] = now()
        return self.entry

    def wrong(self, what, detail=""):
        self.entry.setdefault("wrong", {})[what] = detail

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

    # One failure.

    def kill(self, node, state="keep", length="0.05-1.5"):
        site, old = self.site, f"{self.site.dir}/old-{node}"
        site.kill([node])
        if state == "empty":
            site.replace_state(node)
        if state == "old" and os.path.exists(old):
            site.replace_state(node, old)
        self.lasts(length)
        site.start(node)
        self.keep_old_state(site.mate(node))

    def keep_old_state(self, node):
        """Copies the WAL of a node that is alone, for a later restart with an old state_dir."""
        old = f"{self.site.dir}/old-{node}"
        if self.rng.random() < 0.3:
            shutil.rmtree(old, ignore_errors=True)
            try:
                shutil.copytree(self.site.state(node), old)
            except OSError:
                pass  # a file went away meanwhile, which only makes the copy worse

    def terminate(self, node):
        self.site.kill([node], signal.SIGTERM)
        self.lasts("0.05-1")
        self.site.start(node)

    def off(self, *nodes):
        """A power cut, of all these machines in one instant. What their disks had not synced is lost."""
        ports = [port for node in nodes for port in self.ports(node, "all")]
        self.site.cut(ports, ports)
        for node in nodes:
            self.site.freeze_disk(node, False)
        self.site.kill([name for node in nodes for name in self.site.machine(node) if name in self.site.procs])
        for node in nodes:
            self.site.break_disk(node)

    def on(self, node, state="keep"):
        ports = self.ports(node, "all")
        self.site.rebuild_host(node)
        self.site.remount(node)
        if node not in self.filled:
            self.disk(node, "emptied")  # again, if the power cut has undone that
        if state != "keep":
            self.site.replace_state(node, f"{self.site.dir}/old-{node}" if state == "old" else None)
        self.site.cut(ports, ports, "delete")
        for name in self.site.machine(node):
            self.site.start(name)

    def power(self, node, length="0.2-1.5"):
        self.off(node)
        self.lasts(length)
        self.on(node)

    def pause(self, node, length="0.015-0.3"):
        names = self.site.machine(node) if node in self.site.boots else [node]
        self.site.send(names, signal.SIGSTOP)
        self.lasts(length)
        self.site.send(names, signal.SIGCONT)

    def freeze(self, node, length="0.015-1.5"):
        """A paused virtual machine: unlike under SIGSTOP, its kernel answers nothing either."""
        ports = self.ports(node, "all")
        self.site.cut(ports, ports)
        self.site.send(self.site.machine(node), signal.SIGSTOP)
        self.lasts(length)
        self.site.cut(ports, ports, "delete")
        self.site.send(self.site.machine(node), signal.SIGCONT)

    def flap(self, node):
        for _ in range(self.rng.randint(5, 15)):
            self.pause(node, "0.01-0.12")
            sleep(self.draw("runs", 0.002, 0.2))

    def stutter(self, node):
        """A rationed virtual machine: it runs for 4 ms between pauses that grow, for 8 s."""
        for pause_ms in (10, 13, 16, 20, 24, 30, 40, 55):
            for _ in range(1000 // (pause_ms + 4)):
                self.site.send(self.site.machine(node), signal.SIGSTOP)
                sleep(pause_ms / 1000)
                self.site.send(self.site.machine(node), signal.SIGCONT)
                sleep(0.004)

    def cut(self, node, nets, way="both", length="0.05-2"):
        ports = self.ports(node, nets)
        sets = dict(mute=ports if way != "rx" else (), deaf=ports if way != "tx" else ())
        self.site.cut(**sets)
        self.lasts(length)
        self.site.cut(**sets, verb="delete")

    def cuts(self, node, length):
        """Any of the ways in which one machine's networks can be cut, each in either direction or both."""
        ports = self.ports(node, "all")
        ways = self.rng.randrange(1, 4 ** len(ports))
        sets = self.entry["cuts"] = {
            what: [p for i, p in enumerate(ports) if ways >> (shift + i) & 1]
            for what, shift in (("mute", 0), ("deaf", len(ports)))
        }
        self.site.cut(**sets)
        self.lasts(length)
        self.site.cut(**sets, verb="delete")

    def apart(self, length, *pairs):
        """Each pair of ports, as "primary-mgmt/arbiter-mgmt", cannot reach each other. The switch passes all else."""
        ends = [["-".join(self.nodes.get(w, w) for w in port.split("-")) for port in pair.split("/")] for pair in pairs]
        self.site.rules(*(f'iifname "{x}" oifname "{y}" drop' for a, b in ends for x, y in ((a, b), (b, a))))
        self.lasts(length)
        self.site.rules()

    def unplug(self, node, nets, length="0.05-2"):
        """With loss of carrier. The link is one cable, so both its ends lose it."""
        ports = self.ports(node, nets)
        ports += [f"{self.site.mate(node)}-link"] if f"{node}-link" in ports else []
        self.site.carrier(ports, "down")
        self.lasts(length)
        self.site.carrier(ports, "up")

    def new_card(self, node, net, length="0.5"):
        """The interface goes, and comes back under its name with another index and MAC, as when a card or a VLAN is made anew."""
        sh(f"ip link del {node}-{net}")
        self.lasts(length)
        self.site.make_cards(node, [net], self.rng.randrange(1, 256))

    def new_peer_mac(self):
        """As when a router fails over: every peer announces another MAC."""
        for i in range(1, self.site.s.peers + 1):
            sh(
                f"ip netns exec prm-peer{i} sh -ec 'sysctl net.ipv4.conf.eth0.arp_notify=1; ip link set eth0 address 02:01:00:00:{self.rng.randrange(256):02x}:{i:02x}'"
            )

    def firewall(self, node, hook, length):
        """An operator's slip on one machine: a chain whose policy is drop, as after `iptables -F` under `-P INPUT DROP`."""
        nft = f"ip netns exec prm-{node} nft"
        sh(f"{nft} 'add table inet slip; add chain inet slip c {{ type filter hook {hook} priority 0; policy drop; }}'")
        self.lasts(length)
        sh(f"{nft} delete table inet slip")

    def switchover(self, times="1"):
        for _ in range(int(times)):
            command = self.site.command(self.nodes[self.rng.choice(["primary", "standby"])], "switchover")
            self.entry.setdefault("said", []).append(command.communicate()[0].strip())

    def during_switchover(self, fault, node):
        """The command takes a while to start, so the fault is timed from the moment at which the arbiter's data changes."""
        stamp = lambda: [e.stat().st_mtime_ns for e in os.scandir(self.site.state("arbiter"))]
        before, command, limit = stamp(), self.site.command(self.nodes["primary"], "switchover"), now() + 0.2
        while stamp() == before and now() < limit:
            pass
        end = now() + self.draw("after", 0.00002, 0.03)
        while now() < end:
            pass
        getattr(self, fault)(node)
        self.entry["said"] = command.communicate()[0].strip()

    def kill_arbiter(self, state="keep"):
        self.site.kill(["arbiter"])
        if state == "empty":
            self.site.replace_state("arbiter")
        self.lasts("0.1-2.5")
        self.site.start("arbiter")
        sleep(1.5)  # it is polled once a second, so the status may not have noticed

    def kill_application(self, length="0.05-1"):
        name = self.rng.choice(self.site.applications())
        self.site.kill([name])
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
        """Each answer takes the program a round trip, so a backlog would be laid on the next fault."""
        self.site.wait(lambda: self.held() < 0.05, 10)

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

    def peer_reads(self, reads):
        self.entry["exempt"] = ["out", 1]
        self.site.knob("peer_deaf", int(reads == "no"))

    def deaf_peer(self, *then):
        """The busiest peer reads nothing; meanwhile another fault may strike."""
        self.entry["exempt"] = ["out", 1]
        self.site.knob("peer_deaf", 1)
        self.lasts("1-4")
        self.then(*then)
        self.site.knob("peer_deaf", 0)

    def paused_peer(self, *then):
        self.entry["exempt"] = [None, 2]
        self.site.send(["peer2"], signal.SIGSTOP)
        self.lasts("0.1-1")
        self.then(*then)
        self.site.send(["peer2"], signal.SIGCONT)

    def peer_aborts(self, *then):
        """With sends of the application's outstanding, which must come back in notices."""
        self.entry["peer_aborts"] = True
        self.site.cut(deaf=["peer1"])
        sleep(0.02)
        self.site.knob("abort_count", self.site.knob("abort_count") + 1)
        self.site.cut(deaf=["peer1"], verb="delete")
        self.then(*then)

    def peer_path(self, way, length, *then):
        """Multihomed peers lose their first address."""
        self.site.rules(*(f"ip {end} 10.1.1.0/24 drop" for end in (["daddr", "saddr"] if way == "both" else ["daddr"])))
        self.lasts(length)
        self.then(*then)
        self.site.rules()

    def lose_network(self, which, length, *then):
        """A whole signaling network fails: the "first" or the "second"."""
        trunk = ["trunk" if which == "first" else "trunk2"]
        self.site.cut(trunk, trunk)
        self.lasts(length)
        self.then(*then)
        self.site.cut(trunk, trunk, "delete")

    def lossy_link(self, percent, length, *then):
        self.site.rules(
            f'iifname {{ "a-link", "b-link" }} numgen random mod 10000 < {round(float(percent) * 100)} drop'
        )
        self.lasts(length)
        self.entry["protected_before_second"] = self.site.protected()
        self.entry["double"] |= bool(then) and not self.site.protected()
        self.then(*then)
        self.site.rules()

    def step_clock(self, node, *then):
        self.entry["clock"] = self.rng.choice([-86400, -3600, -90, -2, 0, 2, 90, 3600, 86400])
        self.site.knob(f"clock_{node}", self.entry["clock"])
        self.lasts("0.3-1")
        self.then(*then)

    def then(self, method=None, *words):
        if method:
            getattr(self, method)(*words)

    # Two failures, or one soon after another.

    def holding(self, megabytes, *then):
        """The application stops reading while the peers send this much more; then the rest is struck."""
        self.backlog(megabytes)
        self.then(*then)
        self.read()

    def held(self):
        return self.site.status[self.site.primary() or "a"].get("inbound_bytes", 0) / 1e6

    def backlog(self, megabytes, size="8000"):
        site = self.site
        self.entry["exempt"] = ["in", None]
        site.knob("app_deaf", 1)
        site.knob("burst_size", int(size))
        site.knob("burst_bytes", int(float(megabytes) * 1e6 / site.s.associations))
        site.knob("burst_count", site.knob("burst_count") + 1)
        site.wait(lambda: self.held() > float(megabytes) * 0.95, 20)
        sleep(0.5)
        site.wait(site.protected, 10)
        self.entry.update(held_mb=round(self.held()), protected_when_full=site.protected())
        self.entry["double"] |= not site.protected()

    def read(self, pause_us="0"):
        self.site.knob("app_slow_us", int(pause_us))
        self.site.knob("app_deaf", 0)
        if pause_us == "0":
            self.site.wait(lambda: self.site.primary() and self.held() < 5, 30)

    def hiccup(self, node, length, gap=None, fault="kill", *words):
        """Pauses a node. Measures how long the pair is then unprotected, or fails the primary `gap` seconds later."""
        self.pause(node, length)
        began = now()
        if gap is None:
            sleep(0.03)
            self.site.wait(self.site.protected, 90)
            self.entry["unprotected_after_hiccup"] = round(now() - began, 3)
            return
        self.lasts(gap)
        self.entry["protected_before_second"] = self.site.protected()
        self.entry["double"] |= not self.site.protected()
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
        self.entry["double"] |= not site.protected()
        self.then(*then)
        site.carrier(ports, "up") if how == "unplug" else site.cut(ports, ports, "delete")

    def drain(self, node):
        """As in the guide to maintenance: `hitless drain && systemctl poweroff`."""
        command = self.site.command(node, "drain")
        self.entry["drain"] = [command.communicate()[0], command.returncode]
        if not command.returncode:
            self.site.kill([node], signal.SIGTERM)
            sleep(4)
            self.site.start(node)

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

    # Steps, to be joined with ";". The script must repair what it breaks.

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

    def crash(self, *names):
        self.site.kill(list(names))

    def term(self, *names):
        self.site.kill(list(names), signal.SIGTERM)

    def ask(self, name):
        """SIGTERM, without waiting. `gone` waits."""
        self.asked[name] = self.site.procs.pop(name)
        self.asked[name].terminate()

    def gone(self):
        while self.asked:
            name, process = self.asked.popitem()
            if process.wait():
                self.wrong(f"{name}_stopped_with_{process.returncode}")

    def start(self, *names):
        for name in names:
            self.site.start(name)

    def stop(self, node):
        self.site.send(self.site.machine(node) if node in self.site.boots else [node], signal.SIGSTOP)

    def cont(self, node):
        self.site.send(self.site.machine(node) if node in self.site.boots else [node], signal.SIGCONT)

    def sever(self, node, nets, way="both", verb="add"):
        ports = self.ports(node, nets)
        self.site.cut(mute=ports if way != "rx" else (), deaf=ports if way != "tx" else (), verb=verb)

    def mend(self, node, nets, way="both"):
        self.sever(node, nets, way, "delete")

    def save(self, name):
        """A backup of the state_dir, for `on NODE old` or `restore`."""
        shutil.rmtree(f"{self.site.dir}/old-{name}", ignore_errors=True)
        subprocess.run(["cp", "-a", self.site.state(name), f"{self.site.dir}/old-{name}"], stderr=subprocess.DEVNULL)

    def restore(self, name):
        self.site.replace_state(name, f"{self.site.dir}/old-{name}")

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
        if not site.wait(condition, float(limit)):
            self.entry.setdefault("never", []).append(what)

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
                    return self.entry.setdefault("never", []).append(" ".join(words))
                text += log.read()
                sleep(0.0001)

    def admission(self):
        """Returns as soon as the arbiter writes a record with a standby, which is before it answers.

        Any write will not do, since the arbiter also writes for each trial and each renewal."""
        with open(f"{self.site.state('arbiter')}/arbiter.sqlite-wal", "rb") as f:
            log = mmap.mmap(f.fileno(), 0, access=mmap.ACCESS_READ)
        sequence, limit = max(map(int, re.findall(rb'"sequence":(\d+),', log))), now() + 10
        while log.find(b'"sequence":%d,"standby":{' % sequence) < 0:
            sequence += log.find(b'"sequence":%d,"standby":null' % sequence) >= 0
            if now() > limit:
                return self.entry.setdefault("never", []).append("admission")

    def inside(self, node, *words):
        """An operator's command on that machine."""
        sh(
            f"STATE={self.site.state(node)}; RUN={self.site.dir}/run-{node}; ip netns exec prm-{node} "
            + " ".join(words)
        )

    def hitless(self, node, status, *words):
        """Runs a command, which must exit with this status, or with any if it is "-"."""
        command = self.site.command(node, *words)
        try:
            said = command.communicate(timeout=20)[0].strip()
        except subprocess.TimeoutExpired:
            said = command.kill() or command.communicate()[0].strip()
        self.entry.setdefault("said", []).append(f"{' '.join(words)}: {command.returncode}: {said[:300]}")
        if status != "-" and command.returncode != int(status):
            self.wrong(f"wrong_exit_status_of_{words[0]}", f"{command.returncode}, not {status}: {said}")

    def configure(self, node, change):
        """Edits that machine's file, or its keys, for a reload."""
        folder, spare = f"{self.site.dir}/config/{node}", 'spare_key_file = "spare.key"\n'
        text = open(f"{folder}/hitless.toml").read()
        if change == "more":
            text += '[[listener]]\nport = 2906\napplication = "check"\n[peer.first]\naddresses = ["10.1.1.1", "10.1.1.2"]\n[group.default]\nstreams = 16\ndscp = 24\n'
        elif change == "less":
            text = text[: text.index("[[listener]]\nport = 2906")]
        elif change == "fixed":  # only a restart can change it; "less" takes it out again
            text += "[kernel]\nfence = false\n"
        elif change in ("own-key", "pairs-key"):
            text = re.sub(r'"(pair|other).key"', '"other.key"' if change == "own-key" else '"pair.key"', text)
        elif change == "add-key":
            print("5" * 64, file=open(f"{folder}/spare.key", "w"))
            os.chmod(f"{folder}/spare.key", 0o600)
            text = spare + text
        elif change == "swap-keys":
            sh(f"cd {folder}; mv pair.key x; mv spare.key pair.key; mv x spare.key; cp pair.key ../arbiter/site.key")
        elif change == "drop-key":
            text = text.replace(spare, "")
        open(f"{folder}/hitless.toml", "w").write(text)

    def retune(self, node, key, value):
        """Restarts that gateway with another value for a key that its file has already."""
        path = f"{self.site.dir}/config/{node}/hitless.toml"
        text, found = re.subn(f"^{key} = .*", f"{key} = {value}", open(path).read(), flags=re.MULTILINE)
        assert found == 1
        self.term(node)
        open(path, "w").write(text)
        self.start(node)

    def look(self):
        """Looks again at who has which role, for the steps that follow."""
        self.site.wait(self.site.primary, 30)
        primary = self.site.primary() or "a"
        self.nodes = {"primary": primary, "standby": self.site.mate(primary)}

    def reclaim(self):
        """A machine of the pair that has become a spare takes its side back."""
        for node in "ab":
            if not self.site.status[node]:
                return self.hitless(node, "-", "reclaim")

    def why_unprotected(self):
        return json.dumps({n: s.get("why_unprotected") for n, s in self.site.status.items()})

    def recovered(self):
        if not self.site.protected():
            self.wrong("not_protected_after_repair", self.why_unprotected())

    def if_protected(self, *then):
        """A pair that says so must survive this as one failure, even if only one of its nodes can be asked."""
        answers = {bool(status.get("protected")) for status in list(self.site.status.values()) if status}
        self.entry["protected_before_second"] = self.site.protected() or answers == {True}
        if self.entry["protected_before_second"]:
            self.then(*then)

    def expect(self, what):
        if self.site.protected() != (what == "protected"):
            self.wrong(f"should_say_{what}", self.why_unprotected())

    def disk(self, node, how):
        """frozen and thawed; full and emptied; or broken, which only a power cut mends."""
        site, filler = self.site, f"{self.site.dir}/disk-{node}/filler"
        if how == "full":
            self.filled.add(node)
            with open(filler, "ab") as f:
                for size in (1 << 26, 1 << 20, 1 << 12):
                    while (
                        ctypes.CDLL(None).fallocate(
                            f.fileno(), 0, ctypes.c_long(os.fstat(f.fileno()).st_size), ctypes.c_long(size)
                        )
                        == 0
                    ):
                        pass
        elif how == "emptied":
            self.filled.discard(node)
            subprocess.run(["rm", "-f", filler])
        else:
            site.break_disk(node) if how == "broken" else site.freeze_disk(node, how == "frozen")

    def hang(self, node, thread, length, *then):
        """Stops the gateway's threads of this name, and no others. `then` must not end this gateway."""
        libc, pid = ctypes.CDLL(None), self.site.procs[node].pid
        tids = [
            int(t)
            for t in os.listdir(f"/proc/{pid}/task")
            if open(f"/proc/{pid}/task/{t}/comm").read().strip() == thread
        ]
        self.entry["threads"] = len(tids)
        for tid in tids:
            libc.ptrace(0x4206, tid, None, None), libc.ptrace(0x4207, tid, None, None), os.waitpid(
                tid, 0x40000000
            )  # seize, interrupt
        self.lasts(length)
        self.then(*then)
        for tid in tids:
            if libc.ptrace(17, tid, None, None) and tid != pid:  # detach, or reap it if it has died
                os.waitpid(tid, 0x40000000)

    def watcher(self, node, number):
        """Signals hitless-watch, the process that tells the mate of the gateway's death."""
        if number != "SIGCONT":  # that is for the one that was stopped, whose gateway may have gone
            found = subprocess.run(
                ["ps", "-o", "pid=", "--ppid", str(self.site.procs[node].pid)], capture_output=True, text=True
            )
            self.watchers = self.entry["watchers"] = [int(pid) for pid in found.stdout.split()]
        for pid in self.watchers:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, getattr(signal, number))

    def descriptors(self, node, how):
        """With "none" the gateway can open no further file or socket."""
        pid = self.site.procs[node].pid
        hard = resource.prlimit(pid, resource.RLIMIT_NOFILE)[1]
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3 if how == "none" else hard, hard))

    def squeeze(self, hogs):
        """Both gateways and the arbiter get one core, together with this many busy loops. "off" undoes it."""
        site, cores = self.site, self.site.cores_of("a")
        site.kill([name for name in site.procs if name.startswith("hog")])
        for i in range(0 if hogs == "off" else int(hogs)):
            site.spawn(f"hog{i}", None, "taskset", "-c", cores[0], "sh", "-c", "while :; do :; done")
        for name in {"a", "b", "arbiter"} & set(site.procs):
            subprocess.run(
                [
                    "taskset",
                    "-apc",
                    ",".join(map(str, cores if hogs == "off" else cores[:1])),
                    str(site.procs[name].pid),
                ],
                capture_output=True,
            )

    def spoil(self, node, net, how, amount, way="both"):
        """That port loses this percentage of its frames ("loses"), those above this size ("mtu"), or has a byte changed in some ("corrupts")."""
        chance = f"numgen random mod 10000 < {round(float(amount) * 100)}"
        rule = {
            "loses": f"ether type ip {chance} drop",
            "mtu": f"meta length > {amount} drop",
            "mtu-of-one": f"meta length > {amount} ip saddr 10.1.1.1 drop",  # only the first peer's
            "corrupts": f"ip length > 100 {chance} @th,560,8 set 0x55",
        }[how]
        self.site.rules(
            *(
                f'{end} "{node}-{net}" {rule}'
                for end, without in (("iifname", "rx"), ("oifname", "tx"))
                if way != without
            )
        )

    def unspoil(self):
        self.site.rules()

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

    def version(self, name, which):
        """From its next start, that process is of the "old" or the "new" checkout."""
        self.site.versions[name] = which

    def block(self, node, peer):
        """It ends that peer's associations, and no other's. Until `unblock` the peer may get none."""
        self.entry["exempt"] = [None, int(peer)]
        self.hitless(node, "0", "block", "--peer", f"10.1.1.{peer}")
        self.entry["blocked"] = dict(peer=int(peer), since=now())

    def unblock(self, node):
        self.entry["blocked"]["until"] = now()
        self.hitless(node, "0", "unblock", "--peer", f"10.1.1.{self.entry['blocked']['peer']}")

    # What operators and applications are told.

    def output(self, node, *words):
        return self.site.command(node, *words).communicate()[0]

    def says(self, *words):
        """The last command's answer has these words."""
        if " ".join(words) not in self.entry["said"][-1]:
            self.wrong("command_did_not_say", f"{' '.join(words)}: {self.entry['said'][-1]}")

    def since_mark(self, name):
        with open(f"{self.site.dir}/{name}.log") as log:
            log.seek(self.marks.get(name, 0))
            return log.read()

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

    def lose_address(self):
        """Multihomed peers lose their first address, until `unspoil`."""
        self.site.rules("ip daddr 10.1.1.0/24 drop", "ip saddr 10.1.1.0/24 drop")

    def trust_exposed(self):
        """Only a peer with an association that is listed as exposed now may stall in this fault."""
        listed = json.loads(self.output(self.nodes["primary"], "associations", "--exposed", "--json"))
        self.entry["exposed"] = sorted({int(each["peer"].split(".")[-1]) for each in listed})
        if len(self.entry["exposed"]) == self.site.s.peers:
            self.wrong("all_are_exposed", "so this fault shows nothing")

    def history(self, node):
        """Asked from the application's machine, with that node's file, it ends with the last epoch that was seen."""
        site = self.site
        words = site.hitless(node), "history", "--json", "--config", f"{site.dir}/config/{node}/hitless.toml"
        said = subprocess.run([*site.entering("app", "app"), *words], capture_output=True, text=True).stdout
        if max(map(int, re.findall(r'"epoch": ?(\d+)', said)), default=0) != site.epoch():
            self.wrong("history_wrong", said[-300:])

    def export(self):
        """Exports both machines' spools, twice. `exported` compares that with what the application then reads."""
        first, second = ([self.output(node, "spool", "export") for node in "ab"] for _ in range(2))
        if first != second:
            self.wrong("export_changed_the_spool")
        lines = map(json.loads, "".join(first).splitlines())
        payloads = (base64.b64decode(line["payload"]) for line in lines if line["type"] == "message")
        self.exported_ids = {int.from_bytes(payload[:8], "little") for payload in payloads}

    def exported(self):
        self.until("whole")
        records = read_records(f"{self.site.dir}/app-{self.site.starts}.rec")
        read = {r[1] for r in records if r[8] == RECEIVE and r[7] & FROM_SPOOL and r[0] / 1e9 > self.entry["start"]}
        self.entry["exported"] = len(self.exported_ids)
        if not read or read - self.exported_ids:
            self.wrong("export_lacks_message", f"{len(read - self.exported_ids)} of {len(read)}")

    def hooks(self, node):
        """The role hook has heard of each role that this gateway was seen in, in order, and without a gap."""
        site = self.site
        calls = lambda: [line.split() for line in open(f"{site.dir}/roles-{node}")]
        seen = [role for role, _ in itertools.groupby(p[3] for p in list(site.polls) if p[2] == node and p[3])]

        def has_all():
            heard = iter(new for new, _ in calls())
            return all(role in heard for role in seen) and calls()[-1][0] == seen[-1]

        if not site.wait(has_all, 60) or any(a[0] != b[1] for a, b in itertools.pairwise(calls())):
            self.wrong("role_hook_wrong", f"{calls()}, for {seen}")

    def roll(self, status, restarts):
        """`fleet roll` must exit so, after asking for so many restarts. If it is to fail, its command does."""
        site, asked = self.site, f"{self.site.dir}/asked"
        os.makedirs(asked)
        run = f"touch {asked}/{{node}}; exit {int(status != '0')}"
        roll = ["fleet", "roll", "--endpoints", "http://10.3.0.9:2379", "--settle", "1", "--run", run]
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

    # Those who should not be there.

    def stranger(self, name, side):
        """A third machine runs that side of a pair with this name and its own keys, but with our mate and arbiter."""
        site, folder = self.site, f"{self.site.dir}/stranger"
        ours = HOSTS[site.mate(side)]
        hosts = (HOSTS["c"], ours) if side == "a" else (ours, HOSTS["c"])
        link, management = (",".join(f"10.{network}.0.{host}" for host in hosts) for network in (2, 3))
        sh(
            f"""rm -rf {folder}; {site.hitless("c")} init {name} --out {folder} --service 10.1.0.3/16,10.1.0.4/16 --interface peers0 \
            --link {link} --management {management} --arbiter 10.3.0.9:7413 --application check
            sed -i '1i state_dir = "{site.state("c")}"\\nrun_dir = "{site.dir}/run-c"' {folder}/{side}/hitless.toml
            mkdir -p {site.state("c")}; touch {site.state("c")}/begin-alone"""
        )
        site.make_host("c")
        site.spawn("stranger", "c", site.hitless("c"), "run", "--config", f"{folder}/{side}/hitless.toml")

    def stranger_leaves(self):
        site = self.site
        site.kill(["stranger"])
        sh("".join(f"ip link del c-{net}\n" for net in site.networks) + f"ip netns del prm-c; rm -rf {site.state('c')}")

    def unmoved(self, alone=None):
        """The primary has the epoch that it had, and with "alone" it hears no mate."""
        status = self.site.status[self.nodes["primary"]]
        if status.get("epoch") != self.entry["epoch"] or (alone and any(status["mate_heard"].values())):
            self.wrong("stranger_was_heeded", json.dumps(status)[:600])

    def impostor(self, node):
        """A third machine is started under that node's name, and with its service address. It must stop by itself."""
        site, folder = self.site, f"{self.site.dir}/config/c"
        text = open(f"{site.dir}/config/{node}/hitless.toml").read()
        for network in (2, 3):
            text = text.replace(f'"10.{network}.0.{HOSTS[node]}"', f'"10.{network}.0.{HOSTS["c"]}"')
        text = text.replace(site.state(node), site.state("c")).replace(f"{site.dir}/run-{node}", f"{site.dir}/run-c")
        open(f"{folder}/hitless.toml", "w").write(text)
        site.make_host("c")
        site.spawn("impostor", "c", site.hitless("c"), "run", "--config", f"{folder}/hitless.toml")
        process = site.procs.pop("impostor")
        if not site.wait(lambda: process.poll() is not None, 10):
            self.wrong("impostor_kept_running")
            process.kill()
        process.wait()
        self.logs("impostor", "side_taken", limit=0)
        self.hitless("c", "0", "clean")
        sh("".join(f"ip link del c-{net}\n" for net in site.networks) + f"ip netns del prm-c; rm -rf {site.state('c')}")

    def hostile(self, length, *then):
        """A further peer has associations, and breaks every rule on them. Meanwhile another fault may strike."""
        site, name = self.site, f"peer{HOSTILE}"
        if not os.path.exists(f"/run/netns/prm-{name}"):
            site.make_peer_host(HOSTILE)
        program = os.path.join(os.path.dirname(__file__), "hostile.py")
        site.spawn("hostile", name, sys.executable, "-B", program, self.rng.getrandbits(32))
        self.logs("hostile", "established")
        self.lasts(length)
        self.then(*then)
        site.kill(["hostile"])

    def intrude(self, node):
        """The application "other" tries its key under our name, and then its own name on our associations."""
        site = self.site
        said = site.command(node, "associations", "--json").communicate()[0]
        ids = ",".join(re.findall(r'"id": ?"?(\d+)', said)[:50])
        options = f"endpoint=10.3.0.{HOSTS[node]}", f"associations={ids}", f"key={site.dir}/config/{node}/other.key"
        done = subprocess.run(
            [*site.entering("intruder", "app"), f"{site.tools}/intruder", *options], capture_output=True, text=True
        )
        if done.returncode or not ids:
            self.wrong("intruder_got_in" if done.returncode == 1 else "intruder_did_not_try", done.stdout)

    def load(self, on):
        self.site.knob("load", int(on))

    def deafen(self, _=None):
        self.entry["exempt"] = ["in", None]
        self.site.knob("app_deaf", 1)

    def listen(self, _=None):
        self.site.knob("app_deaf", 0)

    # The self-test.

    def plant(self):
        for error in range(1, 9):
            self.site.knob("plant", error)
            sleep(0.3)

    def plant_in_spool(self):
        self.site.knob("plant", 9)
