"""A pair in namespaces of its own, with peers and an application that check every message.

Needs root, g++ and libusrsctp."""
import collections
import http.client
import json
import os
import resource
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
NUMBER = {"a": 1, "b": 2}
NETWORKS = {"peers": None, "link": "198.51.100", "mgmt": "203.0.113"}
PAIR = """pair = "p"
key_file = "keys/p.key"
{top}
nodes.a = {{ service = "192.0.2.1/24", interface = "peers0", link = "198.51.100.1", management = "203.0.113.1" }}
nodes.b = {{ service = "192.0.2.2/24", interface = "peers0", link = "198.51.100.2", management = "203.0.113.2" }}
arbiter.endpoints = ["203.0.113.9:7413"]
steering.{steering}
link.fallback = true
[[application]]
name = "{name}"
key_file = "app.key"
{listener}
[[listener]]
port = 2905
application = "{name}"
"""
BEGAN = time.monotonic()


def isolate():
    """Everything ends with this process."""
    if os.getpid() != 1:
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                "-B",
                *sys.argv,
            ],
        )
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))
    signal.signal(signal.SIGTERM, lambda *_: os._exit(2))


def shell(script):
    subprocess.run(["sh", "-ec", script], check=True, env=os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin"})


def until(condition, limit=60, step=0.05):
    """Seconds until it held, or None."""
    began = time.monotonic()
    while not condition():
        if time.monotonic() - began > limit:
            return None
        time.sleep(step)
    return round(time.monotonic() - began, 2)


def say(*words):
    print(f"{time.monotonic() - BEGAN:6.1f} {time.strftime('%M:%S')}", *words, flush=True)


def memory(process, field="VmRSS"):
    try:
        return int(Path(f"/proc/{process.pid}/status").read_text().split(field + ":")[1].split()[0]) // 1024
    except (OSError, IndexError):
        return 0


class Group:
    """Programs that take the same settings."""

    def __init__(self, processes=()):
        self.processes = list(processes)

    def each(self):
        return [Group([process]) for process in self.processes]

    def set(self, **values):
        shared = ("open", "rate", "closes", "aborts")
        for process in self.processes:
            process.stdin.write(
                (
                    " ".join(f"{k} {v / len(self.processes) if k in shared else v}" for k, v in values.items()) + "\n"
                ).encode()
            )

    def stats(self):
        total = collections.defaultdict(int)
        for process in self.processes:
            process.stdin.write(b"stats\n")
        for process in self.processes:
            for key, value in json.loads(process.stdout.readline()).items():
                total[key] = (
                    max(total[key], value)
                    if key in ("at", "stall", "tries", "own_pause", "wait")
                    else total[key] + value
                )
        return total


class Lab:
    def __init__(
        self,
        root,
        crowds=1,
        hosts=60,
        usrsctp=(),
        streams=16,
        top="",
        tail="",
        steering="adoption = true",
        cores=2,
        disk="12G",
        gateway=None,
        name="app",
        ext4=False,
        listener="",
        disk_speed=None,
        ip=False,
    ):
        self.root, self.name, self.listener = Path(root).resolve(), name, listener
        if ip:
            os.environ["OVER_IP"], tail = "1", 'transport = "ip"\n' + tail
        self.dir, self.gateways, self.peers, self.app, self.died = Path("/run/lab"), {}, Group(), Group(), []
        self.hitless = Path(gateway or os.environ.get("GATEWAY") or self.root / "build/bin/hitless")
        mine = sorted(os.sched_getaffinity(0))
        self.cores = {"a": mine[:cores], "b": mine[cores : 2 * cores]} if len(mine) > 2 * cores else {}
        self.rest = mine[2 * cores :] or mine
        shell("mount -t tmpfs run /run; ip link set lo up; mkdir -p /run/lab/keys")
        self.tools = Path(os.environ.get("TOOLS") or self.dir)
        flags = (
            {"app": f"-I{self.root}/client/include -L{self.root}/build/lib -lhitless"}
            | ({"crowd": "-msse4.2"} if crowds else {})
            | ({"upeer": "-lusrsctp -pthread"} if usrsctp else {})
        )
        shell(
            "".join(
                f"g++ -std=c++20 -O2 -w -o {self.tools}/{name} {HERE}/{name}.cc {more} & "
                for name, more in flags.items()
                if not (self.tools / name).exists()
            )
            + "wait"
        )
        self.prefix = []
        if disk_speed:  # milliseconds for a sync, and MB/s
            shell(
                f"test -e {self.tools}/disk || g++ -std=c++20 -O2 -w -shared -fPIC -o {self.tools}/disk"
                f" {self.root}/tests/promises/disk.cc"
            )
            self.prefix = [
                "env",
                f"LD_PRELOAD={self.tools}/disk",
                f"DISK_MS={disk_speed[0]}",
                f"DISK_MB_PER_S={disk_speed[1]}",
            ]
        os.sched_setaffinity(0, self.rest)
        script = [f"ip link add {n}br up type bridge" for n in NETWORKS] + ["ip address add 203.0.113.9/24 dev mgmtbr"]
        far = [f"c{i}" for i in range(crowds)] + [f"u{i}" for i in range(len(usrsctp))]
        for index, host in enumerate(["a", "b", *far]):
            script += [f"ip netns add {host}; ip -n {host} link set lo up"]
            for n, prefix in NETWORKS.items() if host in NUMBER else [("peers", "192.0.2")]:
                script += [
                    f"ip link add {host}-{n} up master {n}br type veth peer name {n}0 netns {host}; ip -n {host} link"
                    f" set {n}0 up"
                ]
                script += [f"ip -n {host} address add {prefix}.{NUMBER.get(host, 8 + index)}/24 dev {n}0"] * bool(
                    prefix
                )
        script += [f"ip -n c{i} route add local 10.{64 + i}.0.0/16 dev lo" for i in range(crowds)]
        mount = (
            "truncate -s {size} {at}.img; mkfs.ext4 -q -m0 {at}.img; mount -o loop,discard {at}.img {at}"
            if ext4
            else "mount -t tmpfs -o size={size} disk {at}"
        )
        script += [
            f"mkdir /run/lab/disk-{host}; " + mount.format(size=disk, at=f"/run/lab/disk-{host}") for host in "ab"
        ]
        shell("; ".join(script))
        self.crowds = crowds
        for name, heading in ("keys/p.key", ""), ("app.key", "pair p\n"):
            (self.dir / name).touch(0o600)
            (self.dir / name).write_text(heading + os.urandom(32).hex())
        self.configure(top, tail, steering)
        self.arbiter = self.start(
            None,
            "arbiter",
            [
                self.root / "build/bin/hitless",
                "arbiter",
                "--listen",
                "203.0.113.9:7413",
                "--key-dir",
                self.dir / "keys",
                "--data",
                self.dir / "arbiter",
            ],
        )
        for host in "ab":
            self.route(host), self.start_gateway(host)
        self.start_application()
        if until(self.protected, 30) is None:
            raise RuntimeError("the pair did not start:\n" + self.log("a")[-2000:])
        for i in range(crowds):
            self.peers.processes.append(
                self.start(f"c{i}", "peers", [self.tools / "crowd", hosts // crowds, streams, i << 16], piped=True)
            )
        for i, profile in enumerate(usrsctp):
            command = ["chrt", "-b", "0", self.tools / "upeer", f"192.0.2.{10 + crowds + i}", streams, profile]
            self.peers.processes.append(
                self.start(f"u{i}", "peers", command, piped=True, cores=[self.rest[i % len(self.rest)]])
            )
        self.last, self.crowd, self.usrsctp = None, Group(), Group()
        self.crowd.processes, self.usrsctp.processes = self.peers.processes[:crowds], self.peers.processes[crowds:]

    def configure(self, top="", tail="", steering="adoption = true"):
        for host in "ab":
            (self.dir / f"{host}.toml").write_text(
                f'node = "{host}"\nstate_dir = "disk-{host}/state"\nrun_dir = "{host}"\n'
                + PAIR.format(top=top, steering=steering, name=self.name, listener=self.listener)
                + tail
            )

    def __enter__(self):
        return self

    def __exit__(self, *_):
        if keep := os.environ.get("KEEP"):
            os.makedirs(keep, exist_ok=True)
            for log in self.dir.glob("*.log"):
                shutil.copy(log, keep)

    def route(self, host):
        """A crowd is behind a router. The spare address keeps the route while the gateway has none there."""
        shell(
            f"ip -n {host} address replace 192.0.3.{NUMBER[host]}/32 dev peers0" * bool(self.crowds)
            + "".join(
                f"; ip -n {host} route replace 10.{64 + i}.0.0/16 via 192.0.2.{10 + i} dev peers0 onlink"
                for i in range(self.crowds)
            )
        )

    def words(self, host, command, cores=None):
        return [
            str(word)
            for word in [
                "taskset",
                "-c",
                ",".join(map(str, cores or self.rest)),
                *(["nsenter", f"--net=/run/netns/{host}"] if host else []),
                *command,
            ]
        ]

    def start(self, host, log, command, piped=False, cores=None):
        with open(self.dir / f"{log}.log", "ab") as output:
            stdin, stdout = (subprocess.PIPE, subprocess.PIPE) if piped else (subprocess.DEVNULL, output)
            return subprocess.Popen(
                self.words(host, command, cores),
                stdin=stdin,
                stdout=stdout,
                stderr=output,
                bufsize=0,
                env=os.environ | {"LD_LIBRARY_PATH": f"{self.root}/build/lib"},
            )

    def log(self, name):
        return (self.dir / f"{name}.log").read_text(errors="replace")

    def start_gateway(self, host):
        self.gateways[host] = self.start(
            host, host, [*self.prefix, self.hitless, "run", self.dir / f"{host}.toml"], cores=self.cores.get(host)
        )

    def start_application(self):
        self.app.processes = [
            self.start(
                None,
                "app",
                [self.tools / "app", self.name, self.dir / "app.key", 0, "203.0.113.1", "203.0.113.2"],
                piped=True,
            )
        ]

    def command(self, host, *words):
        result = subprocess.run(
            self.words(host, [self.root / "build/bin/hitless", *words]),
            capture_output=True,
            text=True,
            env=os.environ | {"HITLESS_CONFIG": f"{self.dir}/{host}.toml"},
        )
        return (result.stdout + result.stderr).strip()

    def get(self, host, path):
        try:
            connection = http.client.HTTPConnection(f"203.0.113.{NUMBER[host]}", 7412, timeout=1)
            connection.request("GET", path)
            return connection.getresponse().read()
        except (OSError, http.client.HTTPException):
            return b""

    def status(self, host=None):
        """That of the primary, unless a host is named."""
        for each in host or "ab":
            if each in self.gateways and self.gateways[each].poll() is not None:
                say(f"GATEWAY {each} ENDED BY ITSELF with {self.gateways[each].returncode}:", self.log(each)[-1500:])
                self.died.append(each), self.gateways.pop(each)
            if each in self.gateways and (text := self.get(each, "/status")):
                if (status := json.loads(text)) and (host or status.get("role") == "primary"):
                    return status
        return {}

    def protected(self):
        status = self.status()
        return status.get("redundant", status.get("protected"))

    def primary(self):
        found = {}
        until(lambda: found.update(self.status()) or found)
        return found["node"]

    def standby(self):
        return "ba"[self.primary() == "b"]

    def open(self, count, usrsctp=None, limit=90):
        if usrsctp is None:
            self.peers.set(open=count)
        else:
            self.crowd.set(open=count), self.usrsctp.set(open=usrsctp)
            count += usrsctp
        if until(lambda: self.peers.stats()["up"] >= count <= self.app.stats()["up"], limit) is None:
            raise RuntimeError("the associations did not open")

    def kill(self, host):
        process = self.gateways.pop(host)
        process.kill(), process.wait()

    def power_off(self, host):
        self.gateways[host].send_signal(signal.SIGSTOP)
        shell("; ".join(f"ip link set {host}-{n} nomaster" for n in NETWORKS))
        self.kill(host)

    def power_on(self, host):
        shutil.rmtree(self.dir / host, ignore_errors=True)
        shell(
            f"ip -n {host} address flush dev peers0; "
            + "; ".join(f"ip link set {host}-{n} master {n}br" for n in NETWORKS)
        )
        self.route(host), self.start_gateway(host)

    def pause(self, host, seconds):
        self.gateways[host].send_signal(signal.SIGSTOP), time.sleep(seconds), self.gateways[host].send_signal(
            signal.SIGCONT
        )

    def show(self, label=""):
        """One line about the time since the last."""
        peers, app, status = self.peers.stats(), self.app.stats(), self.status()
        last_peers, last_app = self.last or (peers, app)
        self.last, span = (peers, app), max(peers["at"] - last_peers["at"], 1e-3)

        def rate(now, then, key):
            count, size = now[key] - then[key], now[key + "_bytes"] - then[key + "_bytes"]
            return f"{count / span / 1e3:.0f}k/{size / span / 1e6:.0f}MB"

        usual = (
            "at sent sent_bytes received received_bytes acked resent full ups resumed owed queued stall tries own_pause"
            " wait".split()
        )
        others = [{k: v for k, v in s.items() if v and k not in usual} for s in (peers, app)]
        say(
            (
                f"{label:10} {status.get('node')}{status.get('epoch')} {'R' if status.get('redundant') else '-'}"
                f" offered {rate(peers, last_peers, 'sent')} in {rate(app, last_app, 'received')} out"
                f" {rate(peers, last_peers, 'received')}"
            ),
            (
                "waiting"
                f" {(peers['sent_bytes'] - app['received_bytes']) / 1e6:.0f}-{peers['queued'] / 1e6:.0f}"
                f"/{(app['sent_bytes'] - peers['received_bytes']) / 1e6:.0f}MB"
                f" resent {peers['resent'] - last_peers['resent']} stall {peers['stall']:.1f} tries"
                f" {peers['tries']} pause {peers['own_pause']:.2f} WAIT {app['wait']:.2f}/{peers['wait']:.2f}"
            ),
            "rss",
            *(memory(p) for _, p in sorted(self.gateways.items())),
            *others,
        )

    def watch(self, seconds, label="", every=1):
        for _ in range(max(1, round(seconds / every))):
            time.sleep(min(every, seconds)), self.show(label)

    def drain(self, limit=30):
        """Stops the load. Returns whether every message has arrived, once and in order."""
        self.peers.set(rate=0, burst=-1, read=1, withhold=0, closes=0, aborts=0, loss=0), self.app.set(
            rate=0, burst=-1, read=-1, closes=0, aborts=0
        )

        def done():
            peers, app = self.peers.stats(), self.app.stats()
            return (
                peers["sent"] - peers["dropped"] <= app["received"] <= peers["sent"]
                and app["sent"] - app["unknown"] <= peers["received"] + app["never_sent"] <= app["sent"]
                and not peers["queued"]
            )

        time.sleep(0.2)
        took = until(done, limit, 0.2)
        self.show("drained" if took is not None else "NOT DRAINED")
        if took is None:
            say(dict(self.last[0]), dict(self.last[1]))
        return took is not None and not self.last[0]["wrong"] and not self.last[1]["wrong"]

    def events(self, most=6):
        """The warnings and alarms of both gateways."""
        lines = sorted(
            line[11:260] for host in "ab" for line in self.log(host).splitlines() if " info " not in line.lower()[:40]
        )
        kinds = collections.Counter()
        for line in lines:
            kinds[kind := line.split()[3:4] and line.split()[3] or ""] += 1
            if kinds[kind] <= (0 if kind in ("stalled:", "unfit:") else most):
                print("   ", line)
        print("   ", dict(kinds), flush=True)
