"""A site as deployment.md has it, made with `hitless init`: two machines with three networks and a loop disk each, an
arbiter, and an SCTP peer. All of it lives in namespaces of its own. Needs root."""

import ctypes
import fcntl
import http.client
import json
import os
import random
import select
import shlex
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback

sys.dont_write_bytecode = True
now = time.monotonic
ROOT = os.path.abspath(sys.argv[1])
CONTROL = "--control" in sys.argv
HITLESS = f"{ROOT}/build/bin/hitless"
sys.path.insert(0, f"{ROOT}/build/lib")


class HarnessFailure(Exception):
    pass


def sh(script):
    subprocess.run(["bash", "-ec", script], check=True)


def wait(condition, limit):
    end = now() + limit
    while not (result := condition()) and now() < end:
        time.sleep(0.01)
    return result


def need(what, condition, limit=30):
    if not (result := wait(condition, limit)):
        raise HarnessFailure(f"waited in vain for {what}")
    return result


def main(script, limit=170):
    """Runs `script` as the first process of new namespaces. It returns whether the bug has shown."""
    if os.getpid() != 1:
        with tempfile.TemporaryDirectory() as folder:
            inner = [
                "unshare",
                "--pid",
                "--mount",
                "--net",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                "-B",
                "-u",
            ]
            inner += [os.path.abspath(sys.argv[0]), ROOT, *sys.argv[2:]]
            code = subprocess.run(["timeout", "-s", "KILL", str(limit), *inner], cwd=folder).returncode
        sys.exit({10: 0, 11: 1}.get(code, 2))
    code, folder = 2, os.getcwd()
    try:
        sh(f"mount -t tmpfs tmpfs {folder}; mount -t tmpfs tmpfs /run; ip link set lo up")
        os.chdir(folder)
        code = 11 if script() else 10
        print("THE BUG SHOWS" if code == 11 else "the product is right")
    except BaseException:
        traceback.print_exc()
    for node in "ab":
        (
            subprocess.run(["fsfreeze", "-u", f"disk-{node}"], stderr=subprocess.DEVNULL)
            if os.path.ismount(f"disk-{node}")
            else None
        )
    if keep := os.environ.get("KEEP_LOGS"):
        sh(f"mkdir -p {keep}; cp *.log {keep}")
    os._exit(code)


class Site:
    NETWORKS = {"peers0": "192.0.2", "link0": "198.51.100", "mgmt0": "203.0.113"}
    PATIENCE = "[failover]\nheartbeat_interval_ms = 20\nsuspect_after_ms = 200\n"  # for a busy host

    def __init__(self, extra=PATIENCE, top="", init="", etcd=False, program=None, disk_mb=500):
        self.procs, self.dir = {}, os.getcwd()
        self.program = dict.fromkeys(("a", "b", "s", "arbiter"), program or HITLESS)
        for name, net in self.NETWORKS.items():
            sh(
                f"ip link add {name} address 02:00:00:00:{len(net):02}:{name[0].encode().hex()} up type bridge; ip"
                f" address add {net}.9/24 dev {name}"
            )
        for n, node in enumerate("ab", 1):
            self.machine(node, n + 10 * ("--spares" in init), disk_mb)
        arbiter = "--etcd-in-clear --etcd http://203.0.113.9:2379" if etcd else "--arbiter 203.0.113.9:7413"
        sh(
            f"{self.program['a']} init site --service 192.0.2.1/24,192.0.2.2/24 --interface peers0 --steering adoption"
            f" --link 198.51.100.1,198.51.100.2 --management 203.0.113.1,203.0.113.2 {arbiter} --transport udp"
            f" {init} >init.log"
        )
        for node in "ab":
            self.edit(
                node,
                lambda text: (
                    f'state_dir = "{self.dir}/disk-{node}/state"\nrun_dir ='
                    f' "{self.dir}/run-{node}"\n{top}\n{text}\n{extra}\n'
                ),
            )
        if etcd:
            urls = (
                "--listen-client-urls http://203.0.113.9:2379 --advertise-client-urls http://203.0.113.9:2379"
                " --listen-peer-urls http://127.0.0.1:2380"
            )
            self.spawn(
                "arbiter",
                f"etcd {urls} --initial-advertise-peer-urls http://127.0.0.1:2380 --initial-cluster"
                " default=http://127.0.0.1:2380 --bcrypt-cost 4 --data-dir etcd".split(),
            )
            os.environ["ETCDCTL_ENDPOINTS"] = "http://203.0.113.9:2379"
            sh(
                "exec >>init.log 2>&1; until etcdctl user add root:secret; do sleep 0.1; done; etcdctl auth enable;"
                " umask 077; echo secret >root.password;ETCDCTL_USER=root:secret sh site/arbiter/add-user.sh"
            )
        else:
            self.start("arbiter")

    def machine(self, node, number, disk_mb=500):
        sh(
            f"ip netns add {node}; ip -n {node} link set lo up; mkdir disk-{node}; truncate -s {disk_mb}M {node}.img;"
            f" mkfs.ext4 -q -m 0 -b 4096 -N 2048 {node}.img"
        )
        self.mount(node)
        for name, net in self.NETWORKS.items():
            sh(
                f"ip link add {node}-{name} up master {name} type veth peer name {name} netns {node}; ip -n {node} link"
                f" set {name} up"
            )
            name == "peers0" or sh(f"ip -n {node} address add {net}.{number}/24 dev {name}")

    def edit(self, nodes, change):
        for node in nodes:
            text = change(open(f"site/{node}/hitless.toml").read())
            with open(f"site/{node}/hitless.toml", "w") as f:
                f.write(text)

    def cut(self, node, *networks):
        subprocess.run(
            ["ip", "-batch", "-"],
            input="".join(f"link set {node}-{name} nomaster\n" for name in networks or self.NETWORKS),
            text=True,
            check=True,
        )

    def mend(self, node, *networks):
        sh("".join(f"ip link set {node}-{name} master {name}\n" for name in networks or self.NETWORKS))

    def mount(self, node):
        sh(f"mount -o loop,discard {node}.img disk-{node}")

    def spawn(self, name, words):
        with open(f"{name}.log", "a") as log:
            self.procs[name] = subprocess.Popen(words, stdout=log, stderr=log)

    def start(self, *names):
        for name in names:
            if name == "arbiter":
                self.spawn(
                    name,
                    [
                        self.program[name],
                        *"arbiter --listen 203.0.113.9:7413 --data records --key-dir site/arbiter".split(),
                    ],
                )
            else:
                self.mend(name)
                self.spawn(
                    name,
                    [
                        "nsenter",
                        f"--net=/run/netns/{name}",
                        self.program[name],
                        "run",
                        "--config",
                        f"{self.dir}/site/{name}/hitless.toml",
                    ],
                )

    def kill(self, *names, number=signal.SIGKILL, limit=30):
        for name in names:
            self.procs[name].send_signal(number)
        return [self.procs[name].wait(limit) for name in names]

    def term(self, *names, limit=30):
        return self.kill(*names, number=signal.SIGTERM, limit=limit)

    def power_cut(self, *nodes):
        """What was not synced is gone, and so is run_dir. The machines can be started afterwards."""
        for node in nodes:
            self.procs[node].poll() is None and self.procs[node].send_signal(signal.SIGSTOP)
        for node in nodes:
            fd = os.open(f"disk-{node}", os.O_RDONLY)
            assert os.path.ismount(f"disk-{node}")
            fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))  # shuts the file system down without a flush
            os.close(fd)
        for node in nodes:
            self.cut(node)
        self.kill(*nodes)
        for node in nodes:
            sh(f"for i in $(seq 300); do umount disk-{node} 2>/dev/null && exit; sleep 0.01; done; exit 1")
            self.mount(node)
            sh(
                f"ip -n {node} address flush dev peers0; for n in 1 2; do for each in 198.51.100.$n/32,link0"
                f" 203.0.113.$n/32,mgmt0; do ip -n {node} address del ${{each%,*}} dev ${{each#*,}} 2>/dev/null ||"
                " true; done; done"
            )
            shutil.rmtree(f"run-{node}", ignore_errors=True)

    def get(self, node, path="/status"):
        connection = http.client.HTTPConnection("localhost")
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.settimeout(0.5)
        connection.sock.connect(f"run-{node}/admin.sock")
        connection.request("GET", path, headers={"Connection": "close"})
        return connection.getresponse().read().decode()

    def status(self, node):
        try:
            return json.loads(self.get(node))
        except (OSError, ValueError, http.client.HTTPException):
            return {}

    def primary(self, nodes="ab"):
        return next((node for node in nodes if self.status(node).get("role") == "primary"), None)

    def protected(self, nodes="ab"):
        return all((status := self.status(node)).get("redundant", status.get("protected")) for node in nodes)

    def up(self):
        self.start("a", "b")
        need("protection", self.protected, 40)
        return self

    def run(self, node, words, stdin="", show=True):
        """One of the operator's commands, on that machine."""
        done = subprocess.run(
            [
                "nsenter",
                f"--net=/run/netns/{node}",
                self.program[node],
                *shlex.split(words),
                "--config",
                f"site/{node}/hitless.toml",
            ],
            input=stdin,
            capture_output=True,
            text=True,
        )
        if show:
            print(
                f"{node}# hitless {words[:150]}  -> exit {done.returncode}\n    "
                + (done.stdout + done.stderr).strip()[:1800].replace("\n", "\n    ")
            )
        return done

    def log(self, node):
        return open(f"{node}.log", errors="replace").read()

    def client(self, name="echo", **options):
        import hitless

        return hitless.Client(name, ["203.0.113.1", "203.0.113.2"], key_file="site/application/echo.key", **options)


TABLE = []
for byte in range(256):
    for _ in range(8):
        byte = byte >> 1 ^ (0x82F63B78 if byte & 1 else 0)
    TABLE.append(byte)


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc = TABLE[(crc ^ byte) & 255] ^ crc >> 8
    return crc ^ 0xFFFFFFFF


try:  # the same, but quick
    native = ctypes.CDLL("libusrsctp.so.2").usrsctp_crc32c
    native.restype, native.argtypes = ctypes.c_uint32, [ctypes.c_char_p, ctypes.c_size_t]
    if native(b"123456789", 9) == crc32c(b"123456789"):

        def crc32c(data):  # noqa: F811
            return native(data, len(data))

except (OSError, AttributeError):
    pass


def chunk(kind, flags, value=b""):
    return struct.pack("!BBH", kind, flags, 4 + len(value)) + value + bytes(-len(value) % 4)


class Peer:
    """One association of a patient peer, over UDP. `sacked` has the messages that it saw SACKed cumulatively."""

    deaf = False  # Then the DATA that is sent to it is lost.

    def __init__(
        self, port=5000, to_port=2905, addresses=("192.0.2.1", "192.0.2.2"), loss=0, home="192.0.2.9", lists=()
    ):
        self.listed = b"".join(struct.pack("!HH", 5, 8) + socket.inet_aton(address) for address in lists)
        self.port, self.to_port, self.addresses, self.loss, self.to = port, to_port, addresses, loss, addresses[0]
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((home, 0))
        self.tag, self.their_tag, self.tsn = random.randrange(1, 2**32), 0, 1000
        self.state, self.cookie, self.window = "opening", None, 0
        self.waiting, self.flight, self.sacked, self.sequence = [], {}, [], {}
        self.cumulative, self.held, self.partial, self.received = 0, {}, b"", []
        self.lock = threading.Lock()
        threading.Thread(target=self.run, daemon=True).start()
        need("an association", lambda: self.state != "opening")

    def send(self, payload, stream=0, unordered=False, protocol=0):
        with self.lock:
            number = self.sequence.get(stream, 0)
            self.sequence[stream] = number + (not unordered)
            for at in range(0, len(payload), 1200):
                last = at + 1200 >= len(payload)
                head = struct.pack("!IHHI", self.tsn, stream, number & 0xFFFF, protocol)
                self.waiting.append(
                    (
                        self.tsn,
                        chunk(0, 4 * unordered + 2 * (at == 0) + last, head + payload[at : at + 1200]),
                        last and payload,
                    )
                )
                self.tsn += 1

    def idle(self):
        return not self.waiting and not self.flight

    def put(self, chunks, to=None):
        head = struct.pack("!HHI", self.port, self.to_port, self.their_tag)
        self.socket.sendto(head + struct.pack("<I", crc32c(head + bytes(4) + chunks)) + chunks, (to or self.to, 9899))

    def abort(self):
        for address in self.addresses:
            self.put(chunk(6, 0), address)
        self.state = "ended"

    def run(self):
        due = 0
        while self.state in ("opening", "up"):
            if select.select([self.socket], [], [], 0.005)[0]:
                packet, (source, port) = self.socket.recvfrom(65536)
                with self.lock:
                    before = len(self.flight)
                    self.take(packet, source, port)
                    due = now() + 0.2 if len(self.flight) < before else due
            with self.lock:
                if now() > due:
                    due = now() + 0.2
                    if self.state == "opening" or self.flight:
                        self.to = random.choice(self.addresses)
                    if self.state == "opening":
                        self.put(
                            chunk(10, 0, self.cookie)
                            if self.cookie
                            else chunk(1, 0, struct.pack("!IIHHI", self.tag, 2**21, 16, 16, 1000) + self.listed)
                        )
                    for data, _ in list(self.flight.values())[: 32 if self.window > 1500 else 1]:
                        self.put(data)
                count = max(0, min(32, max(1, self.window // 1500)) - len(self.flight)) if self.state == "up" else 0
                for tsn, data, payload in self.waiting[:count]:
                    self.flight[tsn] = data, payload
                    if random.random() >= self.loss:
                        self.put(data)
                del self.waiting[:count]
        self.socket.close()

    def take(self, packet, source, udp_port):
        their_port, our_port, tag = struct.unpack_from("!HHI", packet)
        if tag != self.tag:
            return
        at, has_data = 12, False
        while at + 4 <= len(packet):
            kind, flags, size = struct.unpack_from("!BBH", packet, at)
            value, at = packet[at + 4 : at + size], at + max(4, size + 3 & ~3)
            if kind == 2 and not self.cookie:
                self.their_tag, self.window, _, _, first = struct.unpack_from("!IIHHI", value)
                self.cumulative, rest = (first - 1) % 2**32, value[16:]
                while rest:
                    what, length = struct.unpack_from("!HH", rest)
                    self.cookie, rest = rest[4:length] if what == 7 else self.cookie, rest[length + 3 & ~3 :]
                self.put(chunk(10, 0, self.cookie))
            elif kind == 11 and self.state == "opening":
                self.state = "up"
            elif kind == 4:
                self.put(chunk(5, 0, value), source)
            elif kind == 7:
                self.state = "shut down"
                self.put(chunk(8, 0), source)
            elif kind == 6:
                self.state = "aborted"
            elif kind == 3:
                through, self.window = struct.unpack_from("!II", value)
                for tsn in [tsn for tsn in self.flight if tsn <= through]:
                    if payload := self.flight.pop(tsn)[1]:
                        self.sacked.append(payload)
            elif kind == 0 and not self.deaf and random.random() >= self.loss:
                has_data, tsn = True, struct.unpack_from("!I", value)[0]
                if 0 < (tsn - self.cumulative) % 2**32 < 2**31:
                    self.held[tsn] = flags, value[12:]
                while (following := (self.cumulative + 1) % 2**32) in self.held:
                    flags, piece = self.held.pop(following)
                    self.cumulative, self.partial = following, (b"" if flags & 2 else self.partial) + piece
                    if flags & 1:
                        self.received.append(self.partial)
        if has_data:
            gaps = sorted((tsn - self.cumulative) % 2**32 for tsn in self.held)[:200]
            blocks = b"".join(struct.pack("!HH", gap, gap) for gap in gaps)
            self.put(chunk(3, 0, struct.pack("!IIHH", self.cumulative, 2**21, len(gaps), 0) + blocks), source)


class Traffic:
    """Peers send numbered messages, and `hitless-echo` returns them. `check` wants each back once and in order."""

    def __init__(self, site, count=6, rate=300, echo=None):
        if echo is not False:
            site.spawn(
                "echo",
                [
                    echo or f"{ROOT}/build/bin/hitless-echo",
                    "echo",
                    "site/application/echo.key",
                    "203.0.113.1:7411",
                    "203.0.113.2:7411",
                ],
            )
        self.peers, self.sent, self.going, self.stall = [Peer(6000 + n) for n in range(count)], 0, True, 0
        threading.Thread(target=self.run, args=(count / rate,), daemon=True).start()

    def run(self, pause):
        seen, at = [0] * len(self.peers), [now()] * len(self.peers)
        while self.going:
            for n, peer in enumerate(self.peers):
                peer.send(b"%08d" % self.sent + bytes(242))
                if len(peer.received) > seen[n]:
                    seen[n], at[n] = len(peer.received), now()
                self.stall = max(self.stall, now() - at[n])
            self.sent += 1
            time.sleep(pause)

    def lap(self, what):
        time.sleep(0.7)
        stall, self.stall = self.stall, 0
        print(f"== {what}: worst stall {stall:.2f} s, peers {sorted({peer.state for peer in self.peers})}")
        return stall

    def check(self):
        self.going = False
        time.sleep(0.2)
        wait(lambda: all(len(peer.received) >= self.sent for peer in self.peers), 8)
        good = all(
            peer.state == "up" and [int(m[:8]) for m in peer.received] == list(range(self.sent)) for peer in self.peers
        )
        print(
            f"each peer sent {self.sent}; back: {[(len(peer.received), peer.state) for peer in self.peers]}:",
            "all once and in order" if good else "WRONG",
        )
        return good


def waiting_names(site, application="echo"):
    return [
        json.loads(line)["name"]
        for line in site.run(
            "a", f"mailbox export --application {application} --waiting", show=False
        ).stdout.splitlines()
    ]


HERE = os.path.dirname(os.path.abspath(__file__))
ARGS = [word for word in sys.argv[2:] if word != "--control"]


def start_app(site, *flags, name="app"):
    site.spawn(name, [sys.executable, "-B", f"{HERE}/app.py", ROOT, *flags])


def app_log(*kinds):
    lines = [json.loads(line) for line in open("app.jsonl")] if os.path.exists("app.jsonl") else []
    return [line for line in lines if not kinds or line["kind"] in kinds]


def alarms(site, nodes="ab"):
    for node in nodes:
        for line in site.log(node).splitlines():
            if " ERROR " in line.upper()[:45] or "alarm" in line[:45].lower():
                print(f"   {node}: {line[:260]}")


def add_spare(site, name="s", number=21, source="a"):
    """A spare as spares.md sets it up."""
    site.machine(name, number)
    sh(
        f"mkdir -p site/{name}/pairs; cp -r site/{source} site/{name}/pairs/site; sed -i 's/disk-{source}/disk-{name}/;"
        f" s/run-{source}/run-{name}/' site/{name}/pairs/site/hitless.toml;ln -s pairs/site/hitless.toml"
        f" site/{name}/hitless.toml; for f in site/{name}/pairs/site/*.key site/{name}/pairs/site/*.password; do [ ! -e"
        f" $f ] || ln -s $PWD/$f site/{name}/; done"
    )
    site.program.setdefault(name, site.program["a"])


def start_spare(site, name="s"):
    site.mend(name)
    site.spawn(
        name,
        [
            "nsenter",
            f"--net=/run/netns/{name}",
            site.program[name],
            "spare",
            "--name",
            name,
            f"{site.dir}/site/{name}/pairs",
        ],
    )


def start_exec(site, root, *options, name="exec", program=("server.py",)):
    site.spawn(
        name,
        [
            f"{root}/build/bin/hitless-exec",
            "-a",
            "echo",
            "-g",
            "203.0.113.1,203.0.113.2",
            "--key-file",
            "site/application/echo.key",
            "--aside",
            f"{name}.aside",
            *options,
            "--",
            sys.executable,
            "-B",
            f"{HERE}/{program[0]}",
            *program[1:],
        ],
    )


def start_backend(site, name="h", number=11, ports=range(6000, 6006), echo=True):
    """An SCTP server that echoes, at 192.0.2.NUMBER:2905."""
    if name not in site.procs:
        sh(
            f"ip netns add {name}; ip -n {name} link set lo up; ip link add {name}-peers0 up master peers0 type veth"
            f" peer name peers0 netns {name};ip -n {name} link set peers0 up; ip -n {name} address add"
            f" 192.0.2.{number}/24 dev peers0"
        )
    with open(f"{name}.links", "w") as links:
        links.writelines(f"{index} 2905 {port} 192.0.2.1,192.0.2.2 listen\n" for index, port in enumerate(ports))
    words = (
        f"nsenter --net=/run/netns/{name} {ROOT}/build/bin/hitless-peer --address 192.0.2.{number} --udp-port 9899"
        f" --associations {name}.links --record {name}.record" + " --echo" * echo
    )
    site.procs[name] = subprocess.Popen(
        words.split(), stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=open(f"{name}.log", "a")
    )


SETTINGS = Site.PATIENCE + "cold_start_after_ms = 3000"


def blackout(site, *peers):
    """Both machines lose power, and come back."""
    site.power_cut("a", "b")
    for peer in peers:
        peer.state = "ended"
    site.up()
    time.sleep(2)


def spools(site, node="a", application=None):
    found = json.loads(site.run(node, "spool list --json", show=False).stdout)
    return [each for each in found if application in (None, each["application"])]


def lines_of(done):
    return [json.loads(line) for line in done.stdout.splitlines()]


def send_all(peer, word, count):
    for n in range(count):
        peer.send(b"%s %d" % (word, n))
    need("SACKs", peer.idle)
