"""One site in network namespaces: two gateways, an arbiter, the application, peers, and a capture.

   a, b --[sw-peers]--trunk--[sw-far]-- peer1..N      10.1.0.0/16; the capture is on the trunk
   a, b --[sw-second]--[sw-second-far]-- peer1..N     10.4.0.0/16, in some scenarios, with a trunk of its own
   a, b --[sw-link]                                   10.2.0.0/24
   a, b --[sw-mgmt]-- arbiter, app                    10.3.0.0/24

It must run as the first process of its own PID, mount and network namespaces, so that nothing outlives it.
"""
import contextlib
import fcntl
import http.client
import json
import mmap
import os
import shutil
import signal
import socket
import struct
import subprocess
import threading
import time

KNOBS = "load app_deaf app_slow_us peer_deaf burst_count burst_bytes abort_count plant tenures clock_a clock_b connects burst_size burst_peer".split()
NETWORKS = {"peers": 1, "link": 2, "mgmt": 3, "second": 4}
SIGNALING = ("peers", "second")
HOSTS = {"a": 1, "b": 2, "c": 3, "arbiter": 9, "app": 10}
HOSTILE = 200  # as in common.h
RECORD, RECEIVE, UP, FROM_SPOOL = struct.Struct("3Q3IH2BQ"), 2, 4, 128  # likewise
now = time.monotonic


def sh(script):
    subprocess.run(["bash", "-ec", script], check=True, stdout=subprocess.DEVNULL)


def read_records(path, last=None):
    with open(path, "rb") as f:
        header = f.read(RECORD.size).ljust(RECORD.size, b"\0")  # Its writer may have only just made it.
        count = RECORD.unpack(header)[1]
        wanted = min(count, last or count)
        f.seek((count - wanted) * RECORD.size, os.SEEK_CUR)
        return RECORD.iter_unpack(f.read(wanted * RECORD.size))


def is_redundant(status):
    """The promises hold for such a pair, caveats or not. Version 2.0.1 calls it protected."""
    return bool(status.get("redundant", status.get("protected")))


class UnixConnection(http.client.HTTPConnection):
    def __init__(self, path):
        super().__init__("localhost")
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(0.1)
        self.sock.connect(path)


class Site:
    def __init__(self, scenario, products, tools, folder, seed):
        self.s, self.tools, self.dir, self.seed = scenario, tools, folder, seed
        self.products = products  # the checkouts, as "new" and "old"
        self.versions = dict.fromkeys(scenario.old, "old")
        self.networks = [net for net in NETWORKS if net != "second" or scenario.two_networks]
        self.procs, self.status, self.polls, self.deaths, self.starts = {}, {}, [], [], 0
        self.exact_spools = set()
        self.boots = dict.fromkeys("abc" if scenario.spare else "ab", 0)
        self.cores = sorted(os.sched_getaffinity(0))
        self.frozen = set()
        with open(f"{folder}/control", "w+b") as f:
            f.truncate(4096)
            self.control = mmap.mmap(f.fileno(), 4096)

    def build_of(self, name):
        return f"{self.products[self.versions.get(name, 'new')]}/build"

    def hitless(self, name):
        return f"{self.build_of(name)}/bin/hitless"

    def knob(self, name, value=None):
        if value is not None:
            struct.pack_into("q", self.control, 8 * KNOBS.index(name), value)
        return struct.unpack_from("q", self.control, 8 * KNOBS.index(name))[0]

    # The network.

    def make_host(self, host):
        sh(f"ip netns add prm-{host}; ip -n prm-{host} link set lo up")
        self.make_cards(host, ["mgmt"] if host in ("arbiter", "app") else self.networks)
        if host in self.boots and "gateways" in self.s.firewalls:
            self.filter(host, "input", 'iifname "peers0" ct state invalid drop')

    @staticmethod
    def filter(host, hook, rule, kind="filter", priority=0):
        chain = f"ip site {kind}-{hook}"
        sh(
            f"""ip netns exec prm-{host} nft 'add table ip site
              add chain {chain} {{ type {kind} hook {hook} priority {priority}; }}; add rule {chain} {rule}'"""
        )

    def make_cards(self, host, nets, serial=0):
        script = ""
        for net in nets:
            n, port, inside = NETWORKS[net], f"{host}-{net}", f"ip netns exec prm-{host}"
            script += f"""ip link add {port} type veth peer name {net}0 address 02:00:00:{serial:02x}:0{n}:{HOSTS[host]:02x} netns prm-{host}
                ip link set {port} master sw-{net} up; ip -n prm-{host} link set {net}0 up\n"""
            if net not in SIGNALING:
                script += f"ip -n prm-{host} address add 10.{n}.0.{HOSTS[host] + 100 * (self.s.spare and host in self.boots)}/24 dev {net}0\n"
            if net in SIGNALING or (net == "link" and self.s.lossy_link):  # every frame is one packet of the wire's
                script += f"{inside} ethtool -K {net}0 tso off gso off tx-udp-segmentation off\n"
        sh(script)
        if "link" in nets and self.s.link_mbit:
            self.shape_link([host], self.s.link_mbit)

    def shape_link(self, hosts, mbit):
        for host in hosts:
            sh(f"ip netns exec prm-{host} tc qdisc replace dev link0 root tbf rate {mbit}mbit burst 256kb latency 20ms")

    def rebuild_host(self, node):
        """As after a power cut: no sockets, addresses, rules or eBPF programs are left, and nothing in `run_dir`."""
        shutil.rmtree(self.run_dir(node), ignore_errors=True)
        sh("".join(f"ip link del {node}-{net}\n" for net in self.networks) + f"ip netns del prm-{node}")
        self.make_host(node)
        self.boots[node] += 1

    def make_network(self):
        sh(
            """mkdir -p /run/netns; mount -t tmpfs tmpfs /run/netns
            for b in peers far second second-far link mgmt; do ip link add sw-$b type bridge; ip link set sw-$b up; done
            ip link add trunk type veth peer name trunk-far
            ip link set trunk master sw-peers up; ip link set trunk-far master sw-far up
            ip link add trunk2 type veth peer name trunk2-far
            ip link set trunk2 master sw-second up; ip link set trunk2-far master sw-second-far up
            nft 'add table bridge rig; add set bridge rig mute { type ifname; }; add set bridge rig deaf { type ifname; }
              add chain bridge rig extra; add chain bridge rig cuts { type filter hook forward priority 0; }
              add rule bridge rig cuts iifname @mute drop; add rule bridge rig cuts oifname @deaf drop
              add rule bridge rig cuts jump extra'"""
        )
        for host in [*self.boots, "arbiter", "app"]:
            self.make_host(host)
        for i in range(1, self.s.peers + 1):
            self.make_peer_host(i)
            if self.s.multihomed:
                sh(f"ip -n prm-peer{i} address add 10.1.2.{i}/16 dev eth0")
            if self.s.multihomed == "planes":
                sh(f"ip -n prm-peer{i} route add 10.1.0.2 dev eth0 src 10.1.2.{i}")
            if self.s.nat or "peers" in self.s.firewalls:
                self.filter(f"peer{i}", "input", "ct state new,invalid drop")
            if self.s.nat:
                sh(f"ip -n prm-peer{i} address add 10.1.3.{i}/16 dev eth0")
                self.filter(f"peer{i}", "postrouting", f"snat to 10.1.3.{i} fully-random", "nat", 100)

    def make_peer_host(self, i):
        sh(f"ip netns add prm-peer{i}")
        cables = [(f"peer{i}", "eth0", "far", 1), (f"second{i}", "eth1", "second-far", 4)]
        for port, card, switch, n in cables[: 1 + self.s.two_networks]:
            sh(
                f"""ip link add {port} type veth peer name {card} netns prm-peer{i}
                ip link set {port} master sw-{switch} up; bridge link set dev {port} mcast_flood off
                ip -n prm-peer{i} link set {card} up; ip -n prm-peer{i} address add 10.{n}.1.{i}/16 dev {card}"""
            )

    @staticmethod
    def cut(mute=(), deaf=(), verb="add"):
        """The switch drops what comes from the `mute` ports and what goes to the `deaf` ones. Nobody loses carrier."""
        sets = [(name, ", ".join(f'"{p}"' for p in ports)) for name, ports in (("mute", mute), ("deaf", deaf)) if ports]
        subprocess.run(["nft", "; ".join(f"{verb} element bridge rig {n} {{ {p} }}" for n, p in sets)], check=True)

    @staticmethod
    def rules(*rules):
        subprocess.run(
            ["nft", "; ".join(["flush chain bridge rig extra"] + [f"add rule bridge rig extra {r}" for r in rules])],
            check=True,
        )

    @staticmethod
    def carrier(ports, state):
        subprocess.run(
            ["ip", "-batch", "-"], input="".join(f"link set {p} {state}\n" for p in ports), text=True, check=True
        )

    # The disks. Each gateway has an ext4 of its own, so that a power cut can take what was not synced.

    def make_disks(self):
        for name, in_memory in ("images", self.s.disks_in_memory), ("run", True):
            sh(f"mkdir {self.dir}/{name}" + f"; mount -t tmpfs tmpfs {self.dir}/{name}" * in_memory)
        for node in self.boots:
            sh(
                f"""mkdir {self.dir}/disk-{node}; truncate -s {self.s.disk_mb}M {self.dir}/images/{node}
                mkfs.ext4 -q -m 0 -E lazy_itable_init=0,lazy_journal_init=1 -N 4096 {self.dir}/images/{node}"""
            )
            self.mount(node)

    def mount(self, node):
        sh(f"mount -o loop,discard {self.dir}/images/{node} {self.dir}/disk-{node}")

    def disk_ioctl(self, node, request, value=0):
        fd = os.open(f"{self.dir}/disk-{node}", os.O_RDONLY)
        try:
            fcntl.ioctl(fd, request, struct.pack("I", value))
        finally:
            os.close(fd)

    def break_disk(self, node):
        """EXT4_IOC_SHUTDOWN without a flush: what was not synced is gone, and every call fails with EIO."""
        self.freeze_disk(node, False)
        self.disk_ioctl(node, 0x8004587D, 2)

    def freeze_disk(self, node, frozen):
        if frozen != (node in self.frozen):
            self.disk_ioctl(node, 0xC0045877 if frozen else 0xC0045878)
            self.frozen ^= {node}

    def remount(self, node):
        sh(f"for i in $(seq 200); do umount {self.dir}/disk-{node} 2>/dev/null && exit; sleep 0.01; done; exit 1")
        self.mount(node)

    def state(self, name):
        return f"{self.dir}/disk-{name}/state" if name in self.boots else f"{self.dir}/state-{name}"

    def run_dir(self, node):
        return f"{self.dir}/run/{node}"

    # The processes.

    def cores_of(self, name):
        """A gateway raises its own priority, and would starve a peer on its core."""
        half = len(self.cores) // 2
        return self.cores[:half] if name in ("a", "b", "c", "arbiter") else self.cores[half:]

    def entering(self, name, host):
        return (["nsenter", f"--net=/run/netns/prm-{host}"] if host else []) + [
            "taskset",
            "-c",
            ",".join(map(str, self.cores_of(name))),
        ]

    def spawn(self, name, host, *command):
        with open(f"{self.dir}/{name}.log", "a") as log:
            print(f"== started at {now():.3f}, which is {time.time():.3f}", file=log, flush=True)
            self.procs[name] = subprocess.Popen(
                self.entering(name, host) + list(map(str, command)), stdout=log, stderr=log
            )

    def tool(self, name, host, program, log=None, under=(), **options):
        options = dict(
            log=f"{self.dir}/{log or name}.rec",
            control=f"{self.dir}/control",
            size=self.s.size,
            unordered=self.s.unordered,
            **options,
        )
        library = f"LD_LIBRARY_PATH={self.build_of(name)}/lib"
        program = (
            f"old/{program}" if name in self.s.old else program
        )  # it is not compiled again when its library changes
        self.spawn(
            name, host, "env", library, *under, f"{self.tools}/{program}", *(f"{k}={v}" for k, v in options.items())
        )

    def slowed(self, disk):
        return (
            ["env", f"LD_PRELOAD={self.tools}/disk", f"DISK_MS={disk[0]}", f"DISK_MB_PER_S={disk[1]}"] if disk else []
        )

    def start(self, name):
        if name == "arbiter" and self.s.etcd:
            self.spawn(
                name,
                name,
                "etcd",
                "--data-dir",
                f"{self.dir}/state-arbiter",
                "--heartbeat-interval=10",
                "--election-timeout=150",
                "--listen-client-urls=http://10.3.0.9:2379",
                "--advertise-client-urls=http://10.3.0.9:2379",
            )
        elif name == "arbiter":
            os.makedirs(f"{self.dir}/state-arbiter", exist_ok=True)
            self.spawn(
                name,
                name,
                *self.slowed(self.s.slow_arbiter),
                self.hitless(name),
                "arbiter",
                "--listen",
                "10.3.0.9:7413",
                "--data",
                f"{self.dir}/state-arbiter",
                "--key-dir",
                f"{self.dir}/config/arbiter",
            )
        elif name == "c":
            self.spawn(name, name, self.hitless(name), "spare", "--name", "c", f"{self.dir}/config/c/hitless.toml")
        elif name in self.boots:
            prefix = []
            if self.s.clock_steps:
                prefix += [
                    "env",
                    f"LD_PRELOAD={self.tools}/clock",
                    f"CLOCK_CONTROL={self.dir}/control",
                    f"CLOCK_NODE={name}",
                ]
            prefix += self.slowed(self.s.slow_disk)
            if name in self.s.monotonic:
                prefix += [
                    "unshare",
                    "--time",
                    f"--monotonic={self.s.monotonic[name]}",
                    f"--boottime={self.s.monotonic[name]}",
                ]
            self.spawn(
                name, name, *prefix, self.hitless(name), "run", "--config", f"{self.dir}/config/{name}/hitless.toml"
            )
        else:  # one of applications()
            self.starts += 1
            host = name.removeprefix("twin-") if name in ("twin-a", "twin-b") else "app"
            ends = {n: f"{self.run_dir(n)}/application.sock" if n == host else f"10.3.0.{HOSTS[n]}" for n in "ab"}
            key = f"{self.dir}/config/application/check.key"
            sidecar = [self.hitless(name), "exec", "-a", "check", "-g", ",".join(ends.values()), "--key-file", key]
            sidecar += ["--aside", self.aside(name)] + ["--finished-by", self.s.contract] * bool(self.s.contract)
            sidecar += ["--replay", "m3ua", "--"]  # The other messages bear any payload protocol.
            self.tool(
                name,
                host,
                "socket_app" if self.s.sockets else "app",
                log=f"{name}-{self.starts}",
                under=sidecar if self.s.sockets else (),
                style=self.s.sockets,
                life=self.starts,
                key=key,
                rate=self.s.rate / (3 if self.s.mode == "worker" else 1),
                relays=int(self.s.application == "relays"),
                seed=self.seed * 1000 + self.starts,
                mode=self.s.mode,
                buffer=self.s.receive_buffer,
                connects=self.s.connects,
                peers=self.s.peers,
                **ends,
            )

    def aside(self, name):
        """A twin's store of set-aside messages shares the fate of its gateway's disk."""
        disk = f"disk-{name[-1]}/" if name in ("twin-a", "twin-b") else ""
        return f"{self.dir}/{disk}{name}.sqlite"

    def applications(self):
        return {
            "plain": ["app"],
            "twins": ["twin-a", "twin-b"],
            "remote twins": ["twin-1", "twin-2"],
            "workers": ["worker-1", "worker-2", "worker-3"],
            "relays": ["worker-1", "worker-2", "worker-3"],
        }[self.s.application]

    def machine(self, node):
        return [node, f"twin-{node}"] if self.s.application == "twins" else [node]

    def send(self, names, number):
        for name in names:
            self.procs[name].send_signal(number)

    def kill(self, names, number=signal.SIGKILL):
        self.reap()
        self.send(names, number)
        for name in names:
            self.procs.pop(name).wait()

    def reap(self):
        """Notes and restarts what has ended by itself."""
        for name, process in list(self.procs.items()):
            if process.poll() is not None:
                self.deaths.append((now(), name, process.returncode))
                if name.startswith(("peer", "wire")):
                    raise SystemExit(f"harness failure: {name} ended with {process.returncode}")
                self.start(name)

    def command(self, node, *words):
        return subprocess.Popen(
            [
                *self.entering(node, node),
                self.hitless(node),
                *words,
                "--config",
                f"{self.dir}/config/{node}/hitless.toml",
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    def replace_state(self, name, source=None):
        with contextlib.suppress(FileNotFoundError):  # An arbiter may be wiped again before it has made its folder.
            shutil.rmtree(self.state(name))
        if source:
            shutil.copytree(source, self.state(name))
        if name in self.boots:
            sh(f"sync -f {self.dir}/disk-{name}")

    def configure(self):
        arbiter = "--etcd http://127.0.0.1:2379" if self.s.etcd else "--arbiter 10.3.0.9:7413"
        second = "--service 10.4.0.1/16,10.4.0.2/16 --interface second0" * self.s.two_networks
        sh(
            f"""{self.hitless("a")} init site --out {self.dir}/config --service 10.1.0.1/16,10.1.0.2/16 --interface peers0 {second} {arbiter} \
            --steering {self.s.steering} --link 10.2.0.1,10.2.0.2 --management 10.3.0.1,10.3.0.2 --application check \
            --transport {self.s.transport} {"--spares link0,mgmt0" * self.s.spare}
            sed -i s,http://127.0.0.1,http://10.3.0.9, {self.dir}/config/?/hitless.toml
            cp -r {self.dir}/config/a {self.dir}/config/c"""
        )
        for node in self.boots:
            path = f"{self.dir}/config/{node}/hitless.toml"
            lines = [
                line for line in open(path) if not line.startswith(("user", "password_file"))
            ]  # our etcd has no users
            lines = [line for line in lines if self.s.fallback or not line.startswith("fallback")]
            lines.insert(lines.index("[arbiter]\n") + 1, f"poll_ms = {self.s.poll_ms}\n")
            permit = (
                f'[[permit]]\napplication = "check"\ntransport = "{self.s.transport}"\n'
                if self.s.connects or self.s.sockets
                else ""
            )
            wal = "[wal]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in self.s.wal.items())
            other = '[[application]]\nname = "other"\nkey_file = "other.key"\n' * self.s.other_application
            sh(f"umask 077; echo {'7' * 64} > {self.dir}/config/{node}/other.key")
            with open(path, "w") as f:
                f.write(
                    f'state_dir = "{self.state(node)}"\nrun_dir = "{self.run_dir(node)}"\n{self.s.process}\n{"".join(lines)}\n{permit}{other}{wal}{self.s.config}\n'
                )

    def boot(self):
        self.make_network()
        self.make_disks()
        self.configure()
        self.tool("wire", None, "capture", interface="trunk", second="trunk2" * self.s.two_networks)
        self.wait(lambda: "listening" in open(f"{self.dir}/wire.log").read(), 10)
        for name in ["arbiter", "a", "b"] + self.applications():
            self.start(name)
        for node in self.boots:
            threading.Thread(target=self.watch, args=[node], daemon=True).start()
        if not self.wait(self.protected, 30):
            raise SystemExit("the pair never became protected")
        if self.s.spare:
            self.start("c")
        weights = [i**-0.5 for i in range(1, self.s.peers + 1)]
        for i, weight in enumerate(weights, 1):
            self.tool(
                f"peer{i}",
                f"peer{i}",
                "peer",
                number=i,
                associations=self.s.associations // self.s.peers,
                churners=self.s.churners,
                rate=self.s.rate * weight / sum(weights),
                profile=self.profile(i),
                seed=self.seed,
                raw=int(self.s.transport == "ip"),
                multihomed=int(bool(self.s.multihomed)),
                two_networks=int(self.s.two_networks),
                even=int(self.s.even),
                opens=int(bool(self.s.sockets)),
                listens=int(bool(self.s.connects)),
            )
        if not self.wait(self.whole, 30):
            raise SystemExit("the associations did not all open")

    def profile(self, peer):
        return self.s.profiles[(peer - 1) % len(self.s.profiles)]

    # What an operator's monitoring would see. It times the faults; only `reigns` goes into the check.

    def watch(self, node):
        while True:
            began = now()
            try:
                connection = UnixConnection(f"run/{node}/admin.sock")
                connection.request("GET", "/status", headers={"Connection": "close"})
                status = json.load(connection.getresponse())
            except (OSError, ValueError, http.client.HTTPException):
                status = {}
            self.status[node] = status
            self.exact_spools.update(
                (s["id"], s["lineage"], s["messages"]) for s in status.get("spools", ()) if s["exact"]
            )
            self.polls.append((began, now(), node, status.get("role"), status.get("epoch") or 0, is_redundant(status)))
            time.sleep(0.02)

    def primary(self):
        claims = [(s["epoch"], n) for n, s in list(self.status.items()) if s.get("role") == "primary"]
        return max(claims)[1] if claims else None

    def mate(self, node):
        others = [n for n in self.boots if n != node]
        return max(others, key=lambda n: bool(self.status.get(n, {}).get("role")))

    def epoch(self):
        return max(poll[4] for poll in self.polls[-5000:])

    def protected(self):
        def counts(status):
            excusing_nothing = {"link-rate", *self.s.standing_flaws}  # A crash in overload must be hitless too.
            return is_redundant(status) or set(status.get("flaws") or [None]) <= excusing_nothing

        return sorted(s["role"] for s in list(self.status.values()) if counts(s)) == ["primary", "standby"]

    def is_for_the_operator(self, spool):
        """Sends that a library has parked. check.cc demands that their process has gone."""
        return not self.s.sockets and spool["application"] == "check/aside" and spool["sends"] and not spool["messages"]

    def whole(self):
        steady = self.s.associations // self.s.peers * self.s.peers
        return self.protected() and all(
            s.get("arbiter_reachable")
            and s.get("associations", 0) >= steady
            and all(map(self.is_for_the_operator, s.get("spools", ())))
            for s in list(self.status.values())
            if s
        )

    def wait(self, condition, limit):
        end = now() + limit
        while not condition():
            self.reap()
            if now() > end:
                return False
            time.sleep(0.005)
        return True

    def records(self):
        total = 0
        for name in os.listdir(self.dir):
            if name.endswith(".rec") and name != "wire.rec":
                with open(f"{self.dir}/{name}", "rb") as f:
                    total += struct.unpack("2Q", f.read(16))[1]
        return total
