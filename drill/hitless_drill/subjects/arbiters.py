"""The arbiter's host, with the embedded arbiter or etcd on it, and the watch on the pair's record."""

import base64
import json
import time
from concurrent.futures import ThreadPoolExecutor

from ..site import addresses, linux
from ..site.disk import make_disk
from ..site.host import Host
from ..site.program import Program
from ..waiting import require
from . import configuration

# As docs/start/deployment.md tells operators to set them. Nobody takes over while etcd has no leader.
ETCD_ELECTIONS = {"heartbeat-interval": "10", "election-timeout": "150", "pre-vote": "true"}


class _Watch(Program):
    """Hands each line of JSON that the program prints to `on_object`."""

    talks = True

    def __init__(self, name, command, log, on_object):
        super().__init__(name, command, log)
        self._on_object = on_object

    def on_line(self, line):
        if line.startswith("{"):
            self._on_object(json.loads(line))


class _Arbiter:
    """Runs on `host` if that is given, and on a new host of the sandbox if not."""

    def __init__(self, setting, host):
        self.host = host or Host("arbiter", ports=[], disk=make_disk(setting, "arbiter"))
        self.watchers = {}  # For each pair's name, a function that takes a record and its time.

    async def bring_up(self):
        for program in self.host.programs:
            self.host.start(program)


class EmbeddedArbiter(_Arbiter):
    def __init__(self, setting, host=None, address=addresses.ARBITER):
        super().__init__(setting, host)
        self._address = address
        command = [setting.hitless(), "arbiter", "--listen", *embedded_settings(address)["endpoints"]]
        command += ["--data", self.host.disk.path, "--key-file", configuration.key_file(setting, "pair")]
        self.host.programs.append(_Watch("arbiter", command, setting.log("arbiter"), self._on_swap))

    def client_settings(self):
        return embedded_settings(self._address)

    def _on_swap(self, swap):
        self.watchers[swap["pair"]](swap["record"], swap["time_ns"])


def embedded_settings(address):
    return {"kind": "embedded", "endpoints": [f"{address}:7413"]}


def etcd_settings(members, keys):
    authority, _, certificate, key = _pem_files(keys)
    return {
        "kind": "etcd",
        "endpoints": [f"https://{address}:{2379 + 10 * index}" for index, address in enumerate(members)],
        "ca_file": authority,
        "certificate_file": certificate,
        "private_key_file": key,
    }


class EtcdArbiter(_Arbiter):
    """Three members with TLS and client certificates, of which those at the address `here` run on this host.

    In the sandbox that is all three, so a fault on the arbiter hits them all. A `password` is that of every user.
    """

    def __init__(self, setting, host=None, members=(addresses.ARBITER,) * 3, here=addresses.ARBITER, password=None):
        super().__init__(setting, host)
        self._password = password
        keys = setting.keys
        make_certificates(members, keys)
        self._settings = etcd_settings(members, keys)
        self._peer_urls = [f"https://{address}:{2380 + 10 * index}" for index, address in enumerate(members)]
        self._seen = set()
        local = [index for index, address in enumerate(members) if address == here]
        # A watch on another machine's member would hang if that fell silent, and see takeovers long after they happened.
        self._local_endpoints = [self._settings["endpoints"][index] for index in local]
        self.members = [
            Program(f"etcd member{index}", self._member(index), setting.log(f"etcd-member{index}")) for index in local
        ]
        again_and_again = ["sh", "-c", 'while :; do "$@"; sleep 0.05; done', "watch"]  # It gives up in an election.
        watch = again_and_again + self._etcdctl("watch", "--rev", "1", "--prefix", "/hitless/pairs/")
        self.host.programs += self.members
        self.host.programs.append(_Watch("watch on etcd", watch, setting.log("etcd-watch"), self._on_changes))

    def client_settings(self):
        return self._settings

    async def bring_up(self):
        await super().bring_up()
        await require(
            lambda: all("serving client traffic" in member.log.read_text() for member in self.members),
            self.host.programs,
            "etcd did not elect a leader",
        )

    def add_users(self, pairs):
        """One for each pair, as `hitless init` would have it."""

        def add(user):
            linux.run(*self._etcdctl("user", "add", f"{user}:{self._password}"))
            linux.run(*self._etcdctl("role", "add", user))
            linux.run(*self._etcdctl("user", "grant-role", user, user))
            for kind in ("pairs", "history", "spares"):
                keys = f"/hitless/{kind}/{user}/"
                linux.run(*self._etcdctl("role", "grant-permission", user, "--prefix", "readwrite", keys))

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(add, ("root", *pairs)))
        linux.run(*self._etcdctl("auth", "enable"))

    @property
    def writes(self):
        return len(self._seen)

    def leader(self):
        with self.host.entered():
            statuses = [each["Status"] for each in json.loads(linux.run(*self._etcdctl("endpoint", "status")))]
        return self.members[[status["header"]["member_id"] == status["leader"] for status in statuses].index(True)]

    def _member(self, index):
        settings, name = self._settings, f"member{index}"
        client, peer = settings["endpoints"][index], self._peer_urls[index]
        command = ["etcd", "--name", name, "--data-dir", self.host.disk.path / name, "--logger", "zap"]
        command += ["--listen-client-urls", client, "--advertise-client-urls", client]
        command += ["--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer]
        command += ["--initial-cluster", ",".join(f"member{each}={url}" for each, url in enumerate(self._peer_urls))]
        command += [f"--{option}={value}" for option, value in ETCD_ELECTIONS.items()]
        for side in ("--", "--peer-"):
            command += [
                f"{side}cert-file",
                settings["certificate_file"],
                f"{side}key-file",
                settings["private_key_file"],
            ]
            command += [f"{side}trusted-ca-file", settings["ca_file"], f"{side}client-cert-auth"]
        return command

    def _etcdctl(self, *words):
        settings = self._settings
        command = ["etcdctl", "--endpoints", ",".join(self._local_endpoints), "--dial-timeout", "60s"]
        command += ["--cacert", settings["ca_file"], "--cert", settings["certificate_file"]]
        command += ["--user", f"root:{self._password}"] if self._password else []
        return [*command, "--key", settings["private_key_file"], "--write-out", "json", *words]

    def _on_changes(self, response):
        for entry in (event["kv"] for event in response["Events"] or ()):
            *_, pair, name = base64.b64decode(entry["key"]).decode().split("/")
            change = entry["mod_revision"], entry.get("value")
            if name == "record" and "value" in entry and change not in self._seen:
                self._seen.add(change)  # A watch that is started again begins at the beginning.
                self.watchers[pair](json.loads(base64.b64decode(entry["value"])), time.time_ns())


def _pem_files(keys):
    return [keys / f"etcd-{name}.pem" for name in ("ca", "ca-key", "member", "key")]


def make_certificates(members, keys):
    """Makes an authority, and one certificate that serves every member and client, unless they exist."""
    authority, authority_key, certificate, key = _pem_files(keys)
    if authority.exists():
        return
    names = ",".join(f"IP:{address}" for address in set(members))
    request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 30".split()
    linux.run(*request, "-subj", "/CN=drill authority", "-keyout", authority_key, "-out", authority)
    linux.run(
        *request,
        *("-CA", authority, "-CAkey", authority_key, "-keyout", key, "-out", certificate),
        *("-subj", "/O=drill", "-addext", f"subjectAltName={names}", "-addext", "basicConstraints=CA:FALSE"),
    )


ARBITERS = {"embedded": EmbeddedArbiter, "etcd": EtcdArbiter}
