#!/usr/bin/python3
"""play.py ROOT OUT SEED KIND [FIELD=VALUE...]: runs a pair with the settings of `hitless init`, and audits the record.

KIND is "single" (one fault at a time), "long" (each for about 15 s), "pairs" (two that calls should outlast),
"storm" (overlapping faults), or steps with ";" between them. The fields are those of tests/promises, and those
popped below. It prints the verdict as JSON, and exits with 2 if the run did not finish."""
import ctypes
import json
import math
import os
import pathlib
import random
import re
import shutil
import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
root, out, seed, kind, *settings = sys.argv[1:]
root, out, seed = os.path.abspath(root), os.path.abspath(out), int(seed)
sys.path.insert(0, f"{root}/tests/promises")
import overlap  # noqa: E402
import rig  # noqa: E402
from faults.storm import OverlappingSteps, Storm  # noqa: E402
from rig import now  # noqa: E402
from scenarios import common, shards  # noqa: E402

LIBC, rng = ctypes.CDLL(None), random.Random(seed)
pick = rng.choice
fields = dict(peers=3, associations=24, churners=0, rate=600, disk_mb=1000, profiles=("tuned", "carrier"))
extras = ""
RANDOM = "single", "long", "pairs", "alone", "storm", "alone-storm"
if kind in RANDOM:
    fields |= dict(
        churners=pick([2, 3]),
        connects=2,
        rate=pick([600, 1500]),
        size=pick([0, 0, -1]),
        transport=pick(["udp", "ip"]),
        application=pick(["plain", "twins", "twins", "remote twins", "workers", "relays"]),
        etcd=rng.random() < 0.35,
        profiles=pick([("tuned", "carrier"), ("tuned", "carrier", "quick"), ("quick", "tuned", "stock")]),
        process=pick(["", shards.SIDE_BY_SIDE]),
        steering=pick(["adoption", "adoption", "shadowing"]),
        multihomed=pick(["", "", "planes"]),
        receive_buffer=pick([0, 0, common.SMALL]),
        slow_disk=pick([(), (), (1, 300), (4, 100)]),
    )
    extras = pick(["", "paced", "mixed", "paced mixed"])
fields |= {k: eval(v, vars(common) | dict(SHARDS=shards.SIDE_BY_SIDE)) for k, v in (s.split("=", 1) for s in settings)}
extras, patience, rounds = fields.pop("extras", extras), fields.pop("patience", 70), fields.pop("rounds", 0)
arbiter_disk, windows_closed = fields.pop("arbiter_disk", False), fields.pop("windows_closed", False)
harm = fields.pop(
    "harm", ""
)  # In a storm, "disks" are emptied and put back too, and awaited machines may be "given up".
eager = fields.pop("eager", False)  # The next fault comes as soon as the pair says that it is protected.
loss = fields.pop("loss", {})  # percent, for each network, all through the run
wires = fields.pop(
    "wires", {}
)  # for a network: milliseconds of delay and of jitter, and percent of duplicates and of loss
two_applications = fields.pop("two_applications", False)  # The second peer belongs to twins or workers of another name.
if two_applications:
    fields["other_application"] = True
application_keys = fields.pop("application_keys", "")
is_alone = kind.startswith("alone")  # a single gateway, which has both service addresses
if is_alone:
    fields |= dict(
        application=fields["application"].replace("remote ", "").replace("twins", "remote twins"), etcd=False
    )
scenario, folder = common.Scenario([], **fields), f"{out}/run-{seed}"


class Site(overlap.Site):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        if is_alone:
            del self.boots["b"]

    def make_cards(self, host, nets, serial=0):
        super().make_cards(host, nets, serial)
        for net in {"link", "mgmt"} & set(nets) & set(wires) if host == "b" else ():
            rig.sh(
                f"ip link add far-{net} type bridge || true; ip link set far-{net} up; "
                f"ip link set b-{net} master far-{net}"
            )

    def make_network(self):
        super().make_network()
        for net, (delay, jitter, duplicates, lost) in wires.items():
            near, far = ("trunk", "sw-far") if net == "peers" else (f"n-{net}", f"far-{net}")
            if net == "peers":
                rig.sh("ip link set trunk-far nomaster")
            else:
                rig.sh(
                    f"ip link add {near} type veth peer name {near}-far; "
                    f"ip link set {near} master sw-{net} up; ip link set {near}-far up"
                )
            rig.sh(
                f"ip link add f-{net} type veth peer name f-{net}-far; ip link set f-{net} master {far} up; "
                f"ip link set f-{net}-far up"
            )
            for port in near, f"f-{net}":
                rig.sh(f"ethtool -K {port} tx off tso off gso off tx-udp-segmentation off")
            self.procs[f"wire-{net}"] = subprocess.Popen(
                [
                    "chrt",
                    "-f",
                    "20",
                    f"{root}/build/bin/hitless-wire",
                    f"{near}-far",
                    f"f-{net}-far",
                    f"--delay-ms={delay}",
                    f"--jitter-ms={jitter}",
                    f"--duplicate-percent={duplicates}",
                    f"--loss-percent={lost}",
                ],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            )
            self.procs[f"wire-{net}"].stdout.readline()

    def configure(self):
        super().configure()
        for node in self.boots:
            path = pathlib.Path(f"config/{node}/hitless.toml")
            text = path.read_text().replace('key_file = "check.key"\n', f'key_file = "check.key"\n{application_keys}\n')
            if two_applications:
                other = f'application = "other"\ntransport = "{self.s.transport}"\n'
                text = text.replace(
                    "[[listener]]", f'[[listener]]\nport = 2905\nallow = ["10.1.1.2/32"]\n{other}\n[[listener]]'
                )
                text += f"[[permit]]\n{other}"
                rig.sh(
                    f"(echo pair site; cat config/{node}/other.key) > other.key; chmod 600 other.key; "
                    f"cp other.key config/{node}"
                )
            if is_alone:
                text = re.sub(r"\[(nodes.b|arbiter|link|steering)\]\n(.+\n)*|link = .*\n", "", text)
                text = text.replace('"10.1.0.1/16"', '["10.1.0.1/16", "10.1.0.2/16"]').replace(
                    '"peers0"', '["peers0", "peers0"]'
                )
            path.write_text(text)

    def start(self, name):
        if not is_alone or name != "b":
            super().start(name)

    def applications(self):
        return super().applications() + ["other-1", "other-2"][: two_applications * (1 + (self.s.mode != "plain"))]

    def tool(self, name, *arguments, **options):
        if name.startswith("other"):
            options |= dict(key=f"{self.dir}/other.key", application="other")
        super().tool(name, *arguments, **options)

    def mate(self, node):
        return node if is_alone else super().mate(node)

    def protected(self):
        return self.primary() == "a" if is_alone else super().protected()

    def whole(self):
        if not is_alone:
            return super().whole()
        status = self.status.get("a", {})
        return self.protected() and status.get("associations", 0) >= self.s.associations and not status.get("spools")


def alone(site):
    """What a single gateway's calls should outlast."""
    w, app = f"wait {spread(0.005, 0.4)}", pick(site.applications())
    burst = f"burst {spread(0.2, 10)} {pick([250, 2000, 60000])}; wait {spread(0.005, 0.2)}"
    return pick(
        [
            f"crash a; {w}; start a",
            f"{burst}; crash a; start a",
            "ask a; exits a 10; start a",
            f"{burst}; ask a; exits a 10; start a",
            f"stop a; {w}; cont a",
            f"stop a; {w}; crash a; start a",
            f"disk a frozen; {w}; disk a thawed",
            f"disk a frozen; {w}; crash a; start a",
            f"crash a; start a; wait {spread(0.02, 0.4)}; crash a; start a",
            f"crash a {app}; {w}; start a {app}",
            f"stop {app}; crash a; start a; wait 0.8; cont {app}",
            f"crash {app}; {w}; start {app}",
            f"ask {app}; start {app}",
            f"deafen; {burst}; crash a; start a; {w}; listen",
            f"sig a STOP; ask a; {w}; wake a; exits a 10; start a",
            f"disk a full; {w}; crash a; disk a emptied; start a",
        ]
    )


def alone_storm(steps):
    """Boots of a single gateway, while its applications are struck and its spools are read."""
    apps, cures = steps.site.applications(), {}
    for _ in range(rng.randint(8, 14)):
        app = pick(apps)
        thing, fault, cure = pick(
            [
                ("a", "off a", "on a"),
                ("a", "off a", "on a"),
                ("a", "crash a", "start a"),
                ("a", "stop a", "cont a"),
                ("a", "ask a", "start a"),
                (app, f"crash {app}", f"start {app}"),
                (app, f"stop {app}", f"cont {app}"),
                (app, f"ask {app}", f"start {app}"),
                ("reader", "deafen", "listen"),
                ("slow", "slow 10000", "slow 0"),
                ("cable", "sever app mgmt", "mend app mgmt"),
                ("peer", "peer_reads no", "peer_reads yes"),
                ("burst", f"burst {spread(0.2, 5)} 2000", "wait 0.01"),
            ]
        )
        if thing in cures:
            steps.do(cures.pop(thing))
        else:
            steps.do(fault)
            cures[thing] = cure
        steps.do(f"wait {spread(0.01, 1.5)}")
        if "a" in cures and rng.random() < 0.6:
            steps.do(cures.pop("a"), f"wait {spread(0.1, 2)}")
    for thing in rng.sample(sorted(cures), len(cures)):
        steps.do(cures[thing], f"wait {spread(0.005, 1)}")


class Steps(OverlappingSteps):
    def note(self, text):
        with open("steps.txt", "a") as file:
            print(f"{now():.3f} # {text}", file=file)

    def disk(self, node, how):
        if how in ("full", "emptied"):
            self.thaw(node)
        super().disk(node, how)

    def sig(self, name, number):
        """The gateway's process alone."""
        self.site.send([name], getattr(signal, "SIG" + number))

    def wake(self, name):
        """One that was asked to stop while it was paused."""
        self.asked[name].send_signal(signal.SIGCONT)

    def exits(self, name, limit):
        try:
            self.note(f"{name} exited with {self.asked[name].wait(float(limit))}")
        except subprocess.TimeoutExpired:
            self.note(f"{name} stays")

    def hitless(self, node, *words):
        command = self.site.command(node, *words)
        self.note(f"{' '.join(words)}: {command.communicate(timeout=40)[0]!r} {command.returncode}")

    def give_up(self, node, awaited):
        self.commands.append(self.site.command(node, "spool", "give-up", awaited))

    def start_with(self, node, state):
        self.thaw(node), self.site.replace_state(node, f"old-{node}" if state == "old" else None), self.start(node)

    def shown(self):
        for node, s in self.site.status.items():
            keys = "role", "protected", "redundant", "flaws", "caveats", "arbiter_reachable", "failsafe"
            self.note(f"{node}: {[s.get(k) for k in keys]}")

    def no_space(self, action):
        """ACTIVATE or DEACTIVATE etcd's alarm of a full quota."""
        body = json.dumps(dict(action=action, alarm="NOSPACE", memberID=0))
        url = "http://10.3.0.9:2379/v3/maintenance/alarm"
        code = f"import urllib.request as u; print(u.urlopen('{url}', {body.encode()!r}).read())"
        self.note(
            subprocess.run(
                [*self.site.entering("arbiter", "arbiter"), sys.executable, "-c", code], capture_output=True, text=True
            ).stdout.strip()
        )

    def reborn(self, number, length="0.01-0.3"):
        """That peer dies without a word, and dials again from the same ports."""
        site, name = self.site, f"peer{number}"
        words = [w for w in site.procs[name].args if not w.startswith(("log=", "life="))]
        site.kill([name])
        self.lives = getattr(self, "lives", 0) + 1
        self.lasts(length)
        site.procs[name] = subprocess.Popen(words + [f"log={site.dir}/{name}-{self.lives}.rec", f"life={self.lives}"])

    def hung(self, node, thread):
        """Stops that gateway's threads of this name, until `unhung`."""
        tasks = pathlib.Path(f"/proc/{self.site.procs[node].pid}/task")
        self.seized = [int(t.name) for t in tasks.iterdir() if (t / "comm").read_text().strip() == thread]
        self.note(f"{len(self.seized)} threads")
        for task in self.seized:
            LIBC.ptrace(0x4206, task, None, None), LIBC.ptrace(0x4207, task, None, None), os.waitpid(task, 0x40000000)

    def unhung(self):
        for task in self.seized:
            LIBC.ptrace(17, task, None, None)

    def unplugged(self, node, nets, state):
        self.site.carrier(self.ports(node, nets), state)


def spread(low, high):
    return f"{math.exp(rng.uniform(math.log(low), math.log(high))):.4f}"


def single(site):
    """Steps that are one failure, and its repair. In a "long" run it outlasts the timers of 13.5 and 15 s."""
    who, app = pick(["primary", "primary", "standby"]), pick(site.applications())
    cable, way, net = (
        pick(["all", "peers", "link", "mgmt"]),
        pick(["both", "rx", "tx"]),
        pick(["peers", "link", "mgmt"]),
    )
    w, long = f"wait {spread(0.01, 2)}", f"wait {spread(0.5, 5)}"
    if kind == "long":
        w = long = f"wait {rng.uniform(12.5, 18):.2f}"
    choices = [
        f"crash {who}; {w}; start {who}",
        f"off {who}; {w}; on {who}",
        f"off {who}; {w}; on {who} empty",
        f"save {who}; {w}; off {who}; {w}; on {who} old",
        f"ask {who}; exits {who} 20; {w}; start {who}",
        f"stop {who}; {w}; cont {who}",
        f"freeze {who} 0.02-3",
        f"flap {who}",
        f"stop {who}; wait {spread(0.02, 0.06)}; cont {who}",
        f"sig {who} STOP; ask {who}; {w}; wake {who}; exits {who} 20; start {who}",
        f"sig {who} STOP; {w}; crash {who}; start {who}",
        f"ask {who}; wait {spread(0.0005, 0.2)}; off {who}; {w}; on {who}",
        f"sever {who} {cable} {way}; {long}; mend {who} {cable} {way}",
        f"cuts {who} 0.05-3",
        f"unplug {who} {cable} 0.05-3",
        f"new_card {who} {net} 0.05-1",
        f"spoil {who} peers loses {pick([5, 50, 80])} {way}; {long}; unspoil",
        f"spoil {who} peers mtu 900 {way}; {long}; unspoil",
        f"lossy_link {pick([1, 2, 10, 40])} 0.5-3",
        f"disk {who} frozen; {long}; disk {who} thawed",
        f"disk {who} full; {long}; disk {who} emptied",
        f"disk {who} broken; {long}; off {who}; on {who}",
        f"firewall {who} {pick(['input', 'output'])} 0.1-2",
        "hitless primary switchover",
        f"swap primary; wait {spread(0.003, 0.05)}; off {who}; {w}; on {who}",
        f"swap primary; wait {spread(0.003, 0.05)}; stop {who}; {w}; cont {who}",
        f"crash arbiter; {long}; start arbiter; wait 1.5",
        f"stop arbiter; {long}; cont arbiter; wait 1.5",
        "wipe; wait 2.5",
        f"sever arbiter mgmt {way}; {long}; mend arbiter mgmt {way}; wait 1.5",
        f"crash {app}; wait {spread(0.01, 1)}; start {app}",
        f"ask {app}; start {app}",
        f"stop {app}; wait {spread(0.05, 1)}; cont {app}",
        f"burst {spread(1, 20)} {pick([250, 2000, 60000])}; wait {spread(0.005, 0.2)}; off {who}; {w}; on {who}",
        f"crash {app}; wait {spread(0.001, 0.2)}; start {app}; wait {spread(0.001, 0.1)}; sig {who} STOP; {w}; "
        f"sig {who} CONT",
        f"sever a mgmt; sever b mgmt; {long}; mend {who} mgmt; "
        f"mend {'standby' if who == 'primary' else 'primary'} mgmt; wait 1.5",
        f"sever app mgmt {way}; wait {spread(0.05, 1.5)}; mend app mgmt {way}",
        f"apart 1-4 {who}-mgmt/arbiter-mgmt; wait 1.5",
        "apart 0.5-4 primary-mgmt/standby-mgmt",
        f"apart 0.5-4 {who}-mgmt/app-mgmt",
        f"descriptors {who} none; {long}; descriptors {who} all",
        f"save arbiter; wait 1.5; crash arbiter; restore arbiter; {w}; start arbiter; wait 2.5",
        f"sever {who} link,mgmt {way}; {long}; mend {who} link,mgmt {way}",
        f"spoil {who} {net} loses {pick([20, 60])} {way}; {long}; unspoil",
        f"unplugged {who} {cable} down; {long}; unplugged {who} {cable} up",
        f"reborn 3; wait {spread(0.001, 0.3)}; off {who}; {w}; on {who}",
    ]
    return pick([c for c in choices if kind != "long" or w in c])


def pairs(site):
    """Two failures that failures.md says the calls outlast."""
    w, (x, y) = f"wait {spread(0.005, 0.3)}", rng.sample(["primary", "standby"], 2)
    return pick(
        [
            f"crash a b; {w}; start {x}; {w}; start {y}",
            f"crash {x}; wait {spread(0.001, 0.1)}; crash {y}; start {x}; {w}; start {y}",
            f"off standby; until wal primary; {w}; crash primary; start primary; wait 2; on standby",
            f"crash standby; wait {spread(0.001, 0.3)}; crash primary; start primary; {w}; start standby",
            f"sever primary link; wait {spread(0.001, 1.5)}; off primary; wait 1; mend primary link; on primary",
            f"crash arbiter; wait 2.3; off standby; wait 2; on standby; {w}; start arbiter",
            f"sever arbiter mgmt; wait 2.3; stop standby; wait 1; cont standby; {w}; mend arbiter mgmt",
            f"stop arbiter; {w}; crash primary; {w}; cont arbiter; wait 1; start primary",
            f"ask {x}; wait {spread(0.001, 0.3)}; ask {y}; exits {x} 15; exits {y} 15; start {x} {y}",
            f"disk a frozen; disk b frozen; wait {spread(0.01, 0.4)}; disk {x} thawed; {w}; disk {y} thawed",
            f"stop a; stop b; wait {spread(0.05, 0.4)}; cont {x}; {w}; cont {y}",
        ]
    )


class Wilder(Storm):
    """The project's storm, with more kinds of fault."""

    def strike(self):
        node, chance, do = pick("ab"), rng.random(), self.steps.do
        if (
            "disks" in harm
            and rng.random() < 0.25
            and node not in self.steps.dark
            and f"{node}-frozen" not in self.cures
        ):
            do(f"save {node}")
        for name, cure in self.cures.items():
            if (
                "disks" in harm
                and cure in ("on a", "on b", "start a", "start b")
                and name not in self.steps.asked
                and rng.random() < 0.3
            ):
                state = pick(["old", "empty"]) if os.path.exists(f"old-{name}") else "empty"
                self.cures[name] = f"{cure} {state}" if cure[0] == "o" else f"start_with {name} {state}"
        if "given up" in harm and (leader := self.site.primary()) and rng.random() < 0.5:
            for awaited in self.site.status[leader].get("spools_wait_for", ()):
                do(f"give_up {leader} {awaited}")
        if chance < 0.12 and node not in self.cures:  # asked to stop while it is paused
            self.mend(f"twin-{node}")
            do(f"sig {node} STOP", f"ask {node}")
            self.cures[node] = f"linger {node}"
        elif chance < 0.2 and node not in self.steps.dark:
            self.toggle(f"{node}-frozen", f"disk {node} frozen", f"thaw {node}")
        elif chance < 0.25 and node not in self.steps.dark:
            self.toggle("port", f"spoil {node} {pick(['peers', 'link', 'mgmt'])} loses {pick([10, 50])}", "unspoil")
        elif chance < 0.27:
            do("reborn 3")
        elif chance < 0.31:
            do(f"burst {spread(0.2, 5)} {pick([250, 2000, 60000])}")
        else:
            super().strike()

    def make_a_spool(self):
        if harm:
            self.steps.do(f"save {pick('ab')}", f"wait {spread(0.01, 1.5)}")
        super().make_a_spool()
        if "given up" in harm:
            self.site.wait(lambda: any(s.get("spools_wait_for") for s in self.site.status.values()), 4)

    def mend(self, *things):
        for what in things:
            if what in self.cures and self.cures[what].startswith(("start", "linger")) and what[-1] in "ab":
                super().mend(f"{what[-1]}-frozen")  # A process cannot end while it waits for a frozen disk.
            super().mend(what)

    def strike_machine(self, node, fault, cure):
        if fault in ("crash", "ask", "off") or node in self.cures:
            self.mend(f"{node}-frozen")
        super().strike_machine(node, fault, cure)


def thaw(self, node):
    self.site.freeze_disk(node, False)


def linger(self, node):
    """Wakes it, and starts it again once it has gone. It is killed only if its disk works and it stays for long."""
    self.thaw(node), self.wake(node), self.exits(node, 14), self.start(node)


def crash(self, *names):
    for name in names:
        if name in "ab":
            self.thaw(name)
    self.site.kill(list(names))


def start(self, *names):
    for name in names:
        if name in "ab":
            self.thaw(name)
    OverlappingSteps.start(self, *names)


Steps.thaw, Steps.linger, Steps.crash, Steps.start = thaw, linger, crash, start


def audit(site=None):
    if site:
        logs = [w[4:] for p in site.procs.values() for w in p.args if w.startswith("log=")]
        with open(f"{folder}/living.txt", "w") as file:
            print(*(os.path.basename(log)[:-4] for log in logs), file=file)
    text = subprocess.run(
        [f"{out}/bin/audit", folder, scenario.mode], capture_output=True, text=True, check=True
    ).stdout
    with open(f"{folder}/audit.txt", "w") as file:
        file.write(text)
    return [line.split(None, 3) for line in text.splitlines()]


def play():
    os.environ["APP_EXTRAS"] = extras
    site = Site(scenario, dict(new=root, old=root), f"{out}/bin", folder, seed)
    try:
        if arbiter_disk:  # for the step `disk arbiter`
            rig.sh(
                """mkdir disk-arbiter image; mount -t tmpfs tmpfs image
                truncate -s 300M image/x; mkfs.ext4 -q -m 0 image/x
                mount -o loop image/x disk-arbiter; mkdir disk-arbiter/state; ln -s disk-arbiter/state state-arbiter"""
            )
        site.boot()
        site.knob("load", 1)
        for net, percent in loss.items():
            rig.sh(
                f"nft 'add rule bridge rig cuts iifname {{ a-{net}, b-{net} }} ether type ip "
                f"numgen random mod 100 < {percent} drop'"
            )
            rig.sh(
                f"nft 'add rule bridge rig cuts oifname {{ a-{net}, b-{net} }} ether type ip "
                f"numgen random mod 100 < {percent} drop'"
            )
        time.sleep(1.5)
        steps, faults = Steps(site, rng), []
        for _ in range(
            rounds or {"single": 20, "long": 5, "pairs": 8, "storm": 2, "alone": 20, "alone-storm": 3}.get(kind, 1)
        ):
            steps.entry = dict(start=now(), protected=site.protected())
            steps.look(), steps.mark()
            if kind == "storm":
                Wilder(
                    steps,
                    "spools" if harm and rng.random() < 0.8 else pick(["", "", "disks", "spools"]),
                    rng.random() < 0.3,
                ).play(rng.randint(8, 18))
            elif kind == "alone-storm":
                alone_storm(steps)
            else:
                steps.entry["name"] = dict(single=single, long=single, pairs=pairs, alone=alone).get(
                    kind, lambda _: kind
                )(site)
                if windows_closed:
                    steps.entry["name"] = (
                        f"deafen; peer_reads no; burst {2.2 * scenario.associations} 16000; wait 3; "
                        f"{steps.entry['name']}; wait {spread(0.01, 1)}; listen; peer_reads yes; wait 2"
                    )
                steps.do(*map(str.strip, steps.entry["name"].split(";")))
            steps.entry["mended"] = now()
            time.sleep(0.06 if eager else 0.3)
            if eager:
                steps.entry["whole"] = (
                    site.wait(lambda: all(s.get("redundant") for s in site.status.values()), 40) and 0.01
                )
            elif kind in RANDOM:
                steps.entry["whole"] = site.wait(
                    site.protected if harm else site.whole, 8 if loss or scenario.slow_arbiter else 40
                ) and round(now() - steps.entry["mended"], 1)
                time.sleep(rng.uniform(0.3, 1.5))
            faults.append(steps.entry | dict(end=now(), flaws=[s.get("flaws") for s in site.status.values()]))
        site.knob("load", 0)
        if loss:
            rig.sh(
                "for h in $(nft -a list chain bridge rig cuts | awk '/numgen/ { print $NF }'); "
                "do nft delete rule bridge rig cuts handle $h; done"
            )
        began, pause, settled = now(), 2.5, False
        while not settled and now() < began + patience:
            site.wait(lambda: False, pause)
            pause = min(pause * 1.5, 10)
            missing = [
                row
                for row in audit(site)
                if row[0] == "find"
                and any(w in row[1] for w in ("open_", "sacked_lost", "vanished", "never_comm", "never_answ"))
            ]
            settled = not missing and site.whole()
        audit(site)
        with open("watched.json", "w") as file:
            json.dump(dict(deaths=site.deaths, status=site.status, whole=site.whole(), faults=faults), file)
        rig.sh("ls -lR disk-?/state > disks.txt || true")
    finally:
        for node in set(site.frozen):
            site.freeze_disk(node, False)


def judge():
    watched = json.load(open(f"{folder}/watched.json"))
    lines = [line.split(None, 3) for line in open(f"{folder}/audit.txt")]

    def during(t):
        return next((f.get("name", "") for f in watched["faults"] if t < f["end"]), "the end")

    found = {}
    for row in sorted((row for row in lines if row[0] == "find"), key=lambda row: float(row[2])):
        found.setdefault(
            row[1], [0, float(row[2]), row[3].strip(), during(float(row[2])) if kind in RANDOM[:4] else ""]
        )[0] += 1
    stalls = {}
    for row in lines:
        if row[0] == "wait" and "storm" not in kind and not windows_closed:
            name = during(float(row[2]) + 0.2)
            stalls[name] = max(stalls.get(name, [0]), [float(row[3]), row[1], float(row[2])])
    return dict(
        seed=seed,
        kind=kind,
        fields=fields | dict(extras=extras),
        found=found,
        stalls=stalls,
        deaths=watched["deaths"],
        whole=watched["whole"],
        slow=[f for f in watched["faults"] if f.get("whole") is False or f.get("never") or f.get("wrong")],
        faults=len(watched["faults"]),
        steps=sum(" wait " not in row for row in open(f"{folder}/steps.txt")),
        counts={row[1]: int(row[2]) for row in lines if row[0] == "count"},
    )


if os.getpid() == 1:
    sys.exit(play())
os.makedirs(folder)
inside = "unshare --pid --mount --net --fork --kill-child --mount-proc".split()
if subprocess.call(
    ["flock", out, "make", "-s", "-j5", "-C", HERE, f"PRODUCT={root}", f"BIN={out}/bin"]
) or subprocess.call([*inside, sys.executable, f"{HERE}/play.py", root, out, str(seed), kind, *settings], cwd=folder):
    print(json.dumps(dict(seed=seed, kind=kind, unfinished=True)))
    sys.exit(2)
for entry in os.scandir(folder):
    if entry.is_dir(follow_symlinks=False):
        shutil.rmtree(entry)
verdict = json.dumps(judge())
print(verdict, file=open(f"{folder}/verdict.json", "w"))
print(verdict)
