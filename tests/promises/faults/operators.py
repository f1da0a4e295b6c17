"""What an operator does, and must be told."""

import base64
import itertools
import json
import os
import re
import signal
import subprocess
from time import sleep

from rig import FROM_SPOOL, RECEIVE, now, read_records, sh


class Operators:
    def switchover(self, times="1"):
        for _ in range(int(times)):
            command = self.site.command(self.nodes[self.rng.choice(["primary", "standby"])], "switchover")
            self.entry.setdefault("said", []).append(command.communicate()[0].strip())

    def drain(self, node):
        """As in the guide to maintenance: `hitless drain && systemctl poweroff`."""
        command = self.site.command(node, "drain")
        self.entry["drain"] = [command.communicate()[0], command.returncode]
        if not command.returncode:
            self.site.kill([node], signal.SIGTERM)
            sleep(4)
            self.site.start(node)

    def inside(self, node, *words):
        """An operator's command on that machine."""
        sh(f"STATE={self.site.state(node)}; RUN={self.site.run_dir(node)}; ip netns exec prm-{node} " + " ".join(words))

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

    def expect(self, what):
        if self.site.protected() != (what == "protected"):
            self.wrong(f"should_say_{what}", self.why_unprotected())

    def block(self, node, peer):
        """It ends that peer's associations, and no other's. Until `unblock` the peer may get none."""
        self.entry["exempt"] = [None, int(peer)]
        self.hitless(node, "0", "block", "--peer", f"10.1.1.{peer}")
        self.entry["blocked"] = dict(peer=int(peer), since=now())

    def unblock(self, node):
        self.entry["blocked"]["until"] = now()
        self.hitless(node, "0", "unblock", "--peer", f"10.1.1.{self.entry['blocked']['peer']}")

    def output(self, node, *words):
        return self.site.command(node, *words).communicate()[0]

    def says(self, *words):
        """The last command's answer has these words."""
        if " ".join(words) not in self.entry["said"][-1]:
            self.wrong("command_did_not_say", f"{' '.join(words)}: {self.entry['said'][-1]}")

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
        announced = re.findall(r"in epoch (\d+)", str(self.entry.get("said")))  # A poll may have missed the last.
        announced += re.findall(r"Epoch (\d+) began", "".join(map(self.since_mark, site.boots)))
        if max(map(int, re.findall(r'"epoch": ?(\d+)', said)), default=0) != max([site.epoch(), *map(int, announced)]):
            self.wrong("history_wrong", said[-300:])

    def export(self):
        """Exports both machines' spools, twice. `exported` compares that with what the application then reads."""
        first, second = ([self.output(node, "spool", "export") for node in "ab"] for _ in range(2))
        if first != second:
            self.wrong("export_changed_the_spool")
        lines = "".join(first).splitlines()
        self.entry["said"] = [line for line in lines if not line.startswith("{")]  # on standard error
        lines = [json.loads(line) for line in lines if line.startswith("{")]
        payloads = (base64.b64decode(line["payload"]) for line in lines if line["type"] == "message")
        self.exported_ids = {int.from_bytes(payload[:8], "little") for payload in payloads}

    def exported(self):
        self.until("whole")
        records = read_records(f"{self.site.dir}/app-{self.site.starts}.rec")
        read = {r[1] for r in records if r[8] == RECEIVE and r[7] & FROM_SPOOL and r[0] / 1e9 > self.entry["start"]}
        self.entry["exported"] = len(self.exported_ids)
        if not read or read - self.exported_ids:
            self.wrong("export_lacks_message", f"{len(read - self.exported_ids)} of {len(read)}")

    def take_away(self, node):
        """Exports that machine's spools to its own disk and removes them, as the runbook says. It then loses power."""
        sizes = {}
        for spool in json.loads(self.output(node, "spool", "list", "--json")):
            path = f"{self.site.dir}/disk-{node}/{spool['id']}.jsonl"
            self.hitless(node, "0", "spool", "export", "--id", spool["id"], "--write", path)
            sizes[path] = os.path.getsize(path)
            self.hitless(node, "0", "spool", "remove", "--id", spool["id"])
        self.power(node)
        if not sizes or any(not os.path.exists(path) or os.path.getsize(path) != sizes[path] for path in sizes):
            self.wrong("export_is_gone")

    def move_arbiter(self):
        """Starts a second arbiter, and reloads both machines to ask that."""
        site, address = self.site, "10.3.0.9:7513"
        folders = "--data", f"{site.dir}/state-arbiter2", "--key-dir", f"{site.dir}/config/arbiter"
        site.spawn("arbiter2", "arbiter", site.hitless("arbiter"), "arbiter", "--listen", address, *folders)
        self.wait("0.5")
        for node in self.nodes["standby"], self.nodes["primary"]:
            sh(f"sed -i s/10.3.0.9:7413/{address}/ {site.dir}/config/{node}/hitless.toml")
            self.hitless(node, "0", "reload")
            self.wait("0.3")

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
