"""Real gateways, arbiters and peers in network namespaces, set up as an operator would: with `hitless init`."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))

import sites

BIN, is_redundant = sites.BIN, sites.is_redundant
os.environ["PATH"] = f"{BIN}:{os.environ['PATH']}:/usr/sbin"
PRIVILEGED = os.geteuid() == 0

OFFICE = "203.0.113.9"
PEER = "192.0.2.100"
SWITCH_MAC = "02:00:00:00:00:01"  # Or a bridge takes that of its lowest port, and changes it as ports are added.
# Nothing here measures time, so each pair is made patient enough for a crowded machine.
PATIENCE = "[failover]\nheartbeat_interval_ms = 20\nsuspect_after_ms = 400\nslow_standby_ms = 1000"


def eventually(condition, seconds=10):
    return sites.eventually(condition, seconds, pause_s=0.02)


class Host:
    """A network namespace, with the processes that were started in it."""

    def __init__(self, folder, beside=None):
        self.folder = folder
        self.processes = []
        self.enter = beside.enter if beside else []
        as_root = [] if beside or PRIVILEGED else ["--map-root-user"]
        keeper = self.start("unshare", *as_root, "--net", "cat", stdin=subprocess.PIPE)
        self.pid = keeper.pid
        eventually(lambda: Path(f"/proc/{self.pid}/comm").read_text() == "cat\n")
        user = [] if PRIVILEGED else ["--user", "--preserve-credentials"]
        self.enter = ["nsenter", f"--target={self.pid}", *user, "--net"]
        self.shell("ip link set lo up")

    def start(self, *command, **streams):
        with open(self.folder / "log", "a") as log:
            streams = {"stdout": log, "stderr": log} | streams
            process = subprocess.Popen([*self.enter, *map(str, command)], cwd=self.folder, text=True, **streams)
        self.processes.append(process)
        return process

    def run(self, *command):
        command = [*self.enter, *map(str, command)]
        return subprocess.run(command, cwd=self.folder, text=True, capture_output=True, timeout=60)

    def shell(self, script):
        result = self.run("sh", "-ec", script)
        assert result.returncode == 0, result.stderr
        return result.stdout

    def ask(self, *arguments, expect=0):
        """Runs a `hitless` command for its JSON, and checks its exit status unless `expect` is None."""
        result = self.run("hitless", *arguments, "--json")
        assert expect in (None, result.returncode), result.stdout + result.stderr
        return json.loads(result.stdout)

    def close(self):
        for process in reversed(self.processes):
            process.kill()
            process.wait()


def start_etcd(host, url):
    """With authentication. The password of its root is in root.password."""
    peer = "http://127.0.0.1:2380"  # Its defaults need the name localhost, which a minimal system does not know.
    urls = ("--listen-client-urls", url, "--advertise-client-urls", url, "--listen-peer-urls", peer)
    urls += ("--initial-advertise-peer-urls", peer, "--initial-cluster", f"default={peer}")
    # An arbiter has a disk of its own. On the one that all tests share, their syncs would be an outage of it.
    host.etcd_data = tempfile.TemporaryDirectory(dir="/dev/shm")
    timers = ("--heartbeat-interval", 20, "--election-timeout", 200)
    host.start("etcd", *urls, *timers, "--data-dir", host.etcd_data.name)
    eventually(lambda: host.run("etcdctl", "--endpoints", url, "user", "add", "root:secret").returncode == 0)
    host.shell(f"etcdctl --endpoints {url} auth enable; echo secret >root.password")


class Gateway:
    def __init__(self, host, config, management):
        self.host, self.config, self.management = host, config, management
        self.process = None
        config.write_text(f'state_dir = "state"\nrun_dir = "run"\n{config.read_text()}')
        self.append(PATIENCE)

    def append(self, text):
        self.config.write_text(f"{self.config.read_text()}\n{text}\n")

    def start(self):
        self.process = self.host.start("hitless", "run", self.config)

    def allow_beginning_alone(self):
        (self.config.parent / "state").mkdir(exist_ok=True)
        (self.config.parent / "state/begin-alone").touch()

    def kill(self):
        self.process.kill()
        self.process.wait()

    def ask(self, command, *arguments, expect=0):
        return self.host.ask(*command.split(), self.config, *arguments, expect=expect)

    def text(self, command, *arguments):
        return self.host.run("hitless", command, self.config, *arguments).stdout

    def status(self):
        return self.ask("status", expect=None)

    def get(self, path, *options):
        """Returns the HTTP status and the body."""
        url = f"http://{self.management}:7412{path}"
        output = self.host.run("curl", "-s", "--noproxy", "*", "-w", "%{http_code}", *options, url).stdout
        return int(output[-3:]), output[:-3]


def await_protection(*gateways):
    eventually(lambda: all(is_redundant(gateway.status()) for gateway in gateways))


class Site:
    """Two machines and a peer on one switch. The switch's own host is the office: arbiter and application."""

    def __init__(
        self,
        folder,
        steering="plain",
        settings="",
        peers="--service 192.0.2.1/24,192.0.2.2/24",
        transport="udp",
        name_arbiter=lambda office: f"--arbiter {OFFICE}:7413",
    ):
        self.folder = folder
        self.office = Host(folder)
        self.hosts = [self.office]
        self.office.shell(
            f"ip link add switch address {SWITCH_MAC} up type bridge; ip address add {OFFICE}/24 dev switch"
        )
        self.office.ask(
            *f"""init site {peers} --interface eth0 --transport {transport} --link 198.51.100.1,198.51.100.2
                --management 203.0.113.1,203.0.113.2 {name_arbiter(self.office)} --steering {steering}""".split()
        )
        self.a, self.b = (self._add_gateway(name, number, settings) for number, name in enumerate("ab", 1))
        self.peer = None

    def _add_host(self, name, *addresses):
        host = Host(self.folder, beside=self.office)
        self.hosts.append(host)
        self.office.shell(f"ip link add to-{name} up master switch type veth peer name eth0 netns {host.pid}")
        host.shell("ip link set eth0 up" + "".join(f"; ip address add {each}/24 dev eth0" for each in addresses))
        return host

    def _add_gateway(self, name, number, settings):
        host = self._add_host(name, f"198.51.100.{number}", f"203.0.113.{number}")
        gateway = Gateway(host, self.folder / "site" / name / "hitless.toml", f"203.0.113.{number}")
        gateway.append(settings)
        return gateway

    def start_arbiter(self):
        self.arbiter = self.office.start(
            "hitless", "arbiter", "--listen", f"{OFFICE}:7413", "--data", "records", "--key-dir", "site/arbiter"
        )

    def start(self):
        self.start_arbiter()
        self.a.start()
        self.b.start()
        await_protection(self.a, self.b)
        self.start_application("echo", "site/application/echo.key")

    def start_application(self, name, key_file):
        self.office.start("hitless-echo", name, key_file, "203.0.113.1:7411", "203.0.113.2:7411")

    def start_peer(self, ports, *options):
        """Association N dials the Nth of `ports`, from port 10000 + N."""
        table = "".join(f"{index} {10000 + index} {port} 192.0.2.1 dial\n" for index, port in enumerate(ports))
        self.start_peer_with(table, *options)

    def start_peer_with(self, table, *options):
        (self.folder / "table").write_text(table)
        self.peer = self._add_host("peer", PEER).start(
            *f"hitless-peer --address {PEER} --udp-port 9899 --associations table --record record".split(),
            *("--heartbeat-ms", 100, "--rto-initial-ms", 100, "--rto-min-ms", 100, "--rto-max-ms", 400),
            *("--command", "open", *options),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        assert self.peer.stdout.readline() == "ready\n"

    def await_associations(self, count, probed=True):
        def listed():
            associations = self.a.ask("associations")
            return (
                len(associations) == count
                and all(each["probed"] or not probed for each in associations)
                and associations
            )

        return eventually(listed)

    def close(self):
        ended = {each.pid: each.poll() for host in self.hosts for each in host.processes if each.poll() is not None}
        with open(self.folder / "log", "a") as log:
            print("The test is over, and now kills every process. These had ended before:", ended, file=log)
        for host in reversed(self.hosts):
            host.close()
